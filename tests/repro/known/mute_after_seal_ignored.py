"""A singer on libcuckoo goes offline and sings on. The song is stopped, and the take finishes.

The backend then mutes the singer, or removes them. 8 s later the phone is online again.

Right: the take gets no frame sung over 0.5 s after that command. Control: the mute comes 10 s after
the stop, before the seal.
"""

import time

import client_app
import fault_cluster
import stage

MARGIN_FRAMES = 25


def check_command(cluster, kind, fields, is_after_seal):
    room, link = cluster.create_room(), stage.Link()
    spool_directory = cluster.directory / f"spool-{room.id}"
    client_app.join_app(room, "guest", tone_hz=400, link=link, spool_directory=spool_directory)
    stage.sleep_until(room.play_song() + 2)
    link.is_offline = True
    room.send_command("stop")
    room.wait_for_take() if is_after_seal else time.sleep(10)
    event = room.send_command(kind, user_id="guest", **fields)
    time.sleep(8)
    link.is_offline = False
    first_index = event["tick"] - room.wait_for_take()["description"]["segments"][0]["start_tick"]
    stage.wait_until(lambda: len(room.list_stored_frames("guest")) > 400, 60, "the late upload")
    stage.poll_until(lambda: room.get_take()["is_complete"], 15, 1)
    count = sum(index > first_index + MARGIN_FRAMES for index in room.list_stored_frames("guest"))
    amplitudes = stage.measure_amplitudes(room.read_stem("guest"), [400])[first_index:, 0]
    audible_s = (amplitudes > stage.VOICE_AMPLITUDE / 4).sum() / stage.FRAME_RATE
    return count == 0, (
        f"after {kind}, {count} frames beyond the margin are stored and {audible_s:.1f} s are "
        "audible"
    )


def check_case(cluster):
    cases = [
        ("set_muted", {"flag": True}, False),
        ("set_muted", {"flag": True}, True),
        ("remove", {}, True),
    ]
    return fault_cluster.make_verdict(
        *stage.map_in_parallel(lambda arguments: check_command(cluster, *arguments), cases)
    )


if __name__ == "__main__":
    stage.run_case(check_case, 21300, uses_proxy=True)
