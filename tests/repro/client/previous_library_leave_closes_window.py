"""A user's second device is offline over a song's stop, and the app on the first is then closed.

CUCKOO_CLIENT_PREFIX is the install prefix of the previous release, whose libcuckoo the first device
has. The second has the current one. It has not heard of the stop, and sings on until it is online.

Right: the second device's ENDED is CUCKOO_OK, and it gives up no frame. Control: the first app is
resumed, and not closed.
"""

import copy
import os
import time
from pathlib import Path

import client_app
import stage


def sing_over_stop(cluster, closes_first_app):
    """Returns whether the outcome is correct, and a description."""
    room, link, client_cluster = cluster.create_room(), stage.Link(), copy.copy(cluster)
    client_cluster.prefix = Path(os.environ["CUCKOO_CLIENT_PREFIX"])
    client_app.join_app(room, "friend")
    first = client_app.App(client_cluster, room.create_ticket("singer")).join_room()
    time.sleep(1)
    cluster.pause_process(first.process.pid)
    second = client_app.join_app(room, "singer", link=link, voice=stage.make_voice(30))
    stage.sleep_until(room.play_song() + 2)
    link.is_offline = True
    time.sleep(2)
    room.send_command("stop")
    time.sleep(5)
    cluster.resume_process(first.process.pid)
    if closes_first_app:
        first.call_device("destroy_client")
    time.sleep(4)
    link.is_offline = False
    time.sleep(8)
    status = second.leave_room(timeout_s=20)
    return status["end_result"] == ("OK", "") and status["abandoned_frame_count"] == 0, (
        f"ENDED {status['end_result']}, {client_app.format_counts(status)}"
    )


def check_case(cluster):
    (is_control_correct, control_figure), outcome = stage.map_in_parallel(
        lambda closes_first_app: sing_over_stop(cluster, closes_first_app), [False, True]
    )
    print(f"control: {control_figure}")
    return stage.Verdict(*outcome, is_control_correct)


if __name__ == "__main__":
    stage.run_case(check_case, 16300, uses_proxy=True)
