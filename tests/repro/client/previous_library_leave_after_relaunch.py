"""An app on the previous libcuckoo is killed, is relaunched, and leaves in the middle of a song.

CUCKOO_CLIENT_PREFIX is the install prefix of the previous release. The app uploads its declaration
instead of sending it to the mixer, either because it is offline for the first 3 s of its leave, or
because 50 calls of cuckoo_set_muted have made the declaration too large for a datagram. The room
then records a second take.

Right: ENDED is CUCKOO_OK, the seat is free, and both takes become complete. Controls: the same
without the kill, and the kill with a declaration that goes to the mixer.
"""

import copy
import os
import time
from pathlib import Path

import client_app
import stage

MUTE_COUNT = 50


def leave_during_song(cluster, is_relaunched, trigger):
    """Returns whether the outcome is correct, and a description."""
    client_cluster = copy.copy(cluster)
    client_cluster.prefix = Path(os.environ["CUCKOO_CLIENT_PREFIX"])
    room, link = cluster.create_room(), stage.Link()
    options = {"spool_directory": cluster.directory / f"spool-{room.id}"}
    ticket = room.create_ticket("singer")
    client_app.join_app(room, "friend")
    if is_relaunched:
        client_app.App(client_cluster, ticket, **options).join_room().kill_process()
    singer = client_app.App(client_cluster, ticket, link, **options).join_room()
    stage.sleep_until(room.play_song() + 2)
    for is_muted in [True, False] * (MUTE_COUNT if trigger == "mutes" else 0):
        singer.call_device("set_muted", is_muted)
        time.sleep(0.12)
    if trigger == "outage":
        link.is_offline = True
        singer.call_device("begin_leave")
        time.sleep(3)
        link.is_offline = False
    end_result = singer.leave_room(timeout_s=30)["end_result"]
    singer.call_device("destroy_client")
    has_seat = room.find_member("singer") is not None
    room.send_command("stop")
    first_take = copy.copy(room)
    stage.sleep_until(room.play_song() + 2)
    room.send_command("stop")
    room.wait_for_take()
    uploader = client_app.App(client_cluster, **options)
    upload_result = uploader.call_device("upload_spool", 10000)["result"]
    completeness = [client_app.wait_for_completeness(take, 15) for take in (first_take, room)]
    return end_result == ("OK", "") and not has_seat and all(completeness), (
        f"relaunched {is_relaunched}, trigger {trigger}: ENDED {end_result}, has a seat "
        f"{has_seat}, upload {upload_result}, takes complete {completeness}"
    )


def check_case(cluster):
    controls = [(False, "outage"), (False, "mutes"), (True, None)]
    outcomes = stage.map_in_parallel(
        lambda case: leave_during_song(cluster, *case),
        [(True, "outage"), (True, "mutes"), *controls],
    )
    for _, figure in outcomes[2:]:
        print(f"control: {figure}")
    return stage.Verdict(
        all(is_correct for is_correct, _ in outcomes[:2]),
        "; ".join(figure for _, figure in outcomes[:2]),
        all(is_correct for is_correct, _ in outcomes[2:]),
    )


if __name__ == "__main__":
    stage.run_case(check_case, 16200, uses_proxy=True)
