"""A singer with an uplink of 100 kbit/s misses 0.6 s of datagrams just as the backend mutes her.

She is unmuted after 1 s, sings for 8 s more, and stays in the room after the stop. Right: the take
is finished and complete within 100 s of the stop (S1, S2, K17). Control: the same without the mute.
"""

import time

import client_app
import stage

TIMEOUT_S = 100


def sing_take(cluster, is_muted):
    room, link = cluster.create_room(), stage.Link(100, 10000)
    singer = client_app.join_app(room, "ann", link=link, tone_hz=440)
    room.play_song()
    time.sleep(3)
    for flag, duration_s in ((True, 1), (False, 8)):
        link.drops_udp = flag
        if is_muted:
            room.send_command("set_muted", user_id="ann", flag=flag)
        time.sleep(0.6)
        link.drops_udp = False
        time.sleep(duration_s)
    room.send_command("stop")
    stop_time, unsaved_counts = time.monotonic(), []

    def is_take_complete():
        unsaved_counts.append(singer.get_status()["unsaved_frame_count"])
        return client_app.is_take_finished(room) and room.get_take()["is_complete"]

    is_complete = stage.poll_until(is_take_complete, TIMEOUT_S, 10)
    return is_complete, (
        f"the take is {room.get_take()['state']} {time.monotonic() - stop_time:.0f} s after the "
        f"stop; unsaved frames every 10 s: {unsaved_counts}"
    )


def check_case(cluster):
    control, case = stage.map_in_parallel(lambda flag: sing_take(cluster, flag), [False, True])
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 21400, uses_proxy=True)
