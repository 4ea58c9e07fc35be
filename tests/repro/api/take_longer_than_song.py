"""etcd has no quorum from 3 s into a song of 8 s until 20 s later.

Right: the take and its rendered files end at the song's frame_count, within 1 s (C8, A9).
Control: the same song without the outage. Needs psutil.
"""

import time

import api_support
import stage

SONG_S = 8
OUTAGE_S = 20


def measure_mix_s(cluster, has_outage):
    room = cluster.create_room()
    room.send_command("set_song", song={"id": "song", "frame_count": SONG_S * stage.FRAME_RATE})
    room.join_phone("alto", tone_hz=440)
    stage.sleep_until(room.play_song() + 3)
    members = api_support.list_etcd_members(cluster)[:2] if has_outage else []
    for member in members:
        cluster.pause_process(member.pid)
    time.sleep(OUTAGE_S * has_outage)
    for member in members:
        cluster.resume_process(member.pid)
    late_count = sum(
        index >= SONG_S * stage.FRAME_RATE for index in room.list_stored_frames("alto")
    )
    mix = stage.read_wav(cluster.call_api(f"/v1/takes/{room.take_id}/mix"))
    return len(mix) / stage.SAMPLE_RATE, late_count


def check_case(cluster):
    control, result = measure_mix_s(cluster, False), measure_mix_s(cluster, True)
    template = (
        f"the mix of a song of {SONG_S} s has {{:.1f}} s; {{}} frames past its end are stored"
    )
    print("control:", template.format(*control))
    return stage.Verdict(
        result[0] <= SONG_S + 1, template.format(*result), control[0] <= SONG_S + 1
    )


if __name__ == "__main__":
    stage.run_case(check_case, 18400)
