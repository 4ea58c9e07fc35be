"""A listener's app streams to all three mixers and reports the primary's health as 0.

The mixers are healthy. A singer's app is killed, and the take is then stopped.

Right: the take waits 20 s for the unreachable singer, and is finished within 30 s. Control: the
listener streams in the same way, and reports the true health.
"""

import time

import stage
import wire_client

MAX_FINISH_TIME_S = 30
TIMEOUT_S = 75


def measure_finish_time(cluster, reported_health):
    """Returns the seconds from the stop to the finished take, and a summary."""
    room = cluster.create_room()
    singer = room.join_phone("singer", tone_hz=450)
    listener = wire_client.HttpMember(room, "listener", "listener")
    sessions = [wire_client.MixerSession(listener, index) for index in range(3)]
    room.play_song()
    time.sleep(2)
    singer.process.kill()
    stop_sequence, stop_time = room.send_command("stop")["sequence"], time.monotonic()
    for session in sessions:
        session.is_streaming, session.primary_health = True, reported_health

    def is_take_finished():
        for session in sessions:
            session.epoch = max(other.epoch for other in sessions)
        return room.get_take()["state"] == "finished"

    stage.poll_until(is_take_finished, TIMEOUT_S)
    elapsed_s = time.monotonic() - stop_time
    return elapsed_s, (
        f"{room.get_take()['state']} after {elapsed_s:.0f} s and "
        f"{room.get_state()['sequence'] - stop_sequence} room events"
    )


def check_case(cluster):
    control, case = stage.map_in_parallel(
        lambda health: measure_finish_time(cluster, health), [4, 0]
    )
    return stage.Verdict(
        case[0] <= MAX_FINISH_TIME_S,
        f"the take is {case[1]} (control: {control[1]})",
        control[0] <= MAX_FINISH_TIME_S,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 22200)
