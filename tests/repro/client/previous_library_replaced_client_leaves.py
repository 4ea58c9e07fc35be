"""A user moves to a second device, and closes an app on the previous libcuckoo on the first.

CUCKOO_CLIENT_PREFIX is the install prefix of the previous release. The second device has either
library, and is a singer or a listener. The first app is suspended until 3 s into the song.

Right: the second device keeps its seat, a singer's stem has every frame, and the second device's
own leave frees the seat. Control: the first app is resumed, and not closed.
"""

import copy
import os
import time
from pathlib import Path

import client_app
import stage

SONG_S = 12
CLOSE_S = 3


def switch_device(cluster, second_prefix, role, closes_first_app):
    """Returns whether the outcome is correct, and a description."""
    voice, room = stage.make_voice(SONG_S), cluster.create_room()

    def join_app(prefix, **options):
        client_cluster = copy.copy(cluster)
        client_cluster.prefix = prefix
        ticket = room.create_ticket("singer", role)
        return client_app.App(client_cluster, ticket, **options).join_room()

    client_app.join_app(room, "friend")
    first = join_app(Path(os.environ["CUCKOO_CLIENT_PREFIX"]))
    time.sleep(1)
    cluster.pause_process(first.process.pid)
    second = join_app(second_prefix, voice=voice)
    start_time = room.play_song()
    stage.sleep_until(start_time + CLOSE_S)
    cluster.resume_process(first.process.pid)
    if closes_first_app:
        first.call_device("destroy_client")
    stage.sleep_until(start_time + SONG_S + 1)
    has_seat = room.find_member("singer") is not None
    end_result = second.leave_room(timeout_s=20)["end_result"]
    has_left = room.find_member("singer") is None
    room.send_command("stop")
    missing_count = 0
    if role == "singer":
        stem = room.read_stem("singer")
        missing_count = len(stage.list_missing_frames(stem, voice, second.get_recording()))
    return has_seat and has_left and missing_count == 0 and end_result == ("OK", ""), (
        f"{role} on {second_prefix.name}: kept the seat {has_seat}, {missing_count} frames "
        f"missing, ENDED {end_result}, freed the seat {has_left}"
    )


def check_case(cluster):
    prefixes = Path(os.environ["CUCKOO_CLIENT_PREFIX"]), cluster.prefix
    cases = [(prefix, role, True) for prefix in prefixes for role in ("singer", "listener")]
    (is_control_correct, control_figure), *outcomes = stage.map_in_parallel(
        lambda case: switch_device(cluster, *case), [(prefixes[0], "singer", False), *cases]
    )
    print(f"control: {control_figure}")
    return stage.Verdict(
        all(is_correct for is_correct, _ in outcomes),
        "; ".join(figure for _, figure in outcomes),
        is_control_correct,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 16100)
