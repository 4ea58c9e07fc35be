"""A listener's app joins 4 times a second on each coordinator, and leaves every 0.7 s.

Both rates are within a member's limits. Ten friends then each send one join, 6 s apart, and
leave again. The room has free seats throughout.

Right: each friend's join succeeds, because a reserve serves "members who send little, whatever
others send". Control: the same joins by the listener, without the leaves.
"""

import os
import threading
import time

import stage
import wire_client

FRIEND_COUNT = 10
JOIN_INTERVAL_S = 1 / 12
LEAVE_INTERVAL_S = 0.7
MAX_JOIN_COUNT = 1200


def send_join(cluster, ticket, coordinator_index):
    url = cluster.client_urls[coordinator_index % len(cluster.client_urls)]
    body = {"protocol_version": 2, "instance_id": os.urandom(8).hex()}
    return wire_client.send_request(url, "POST", "/v1/member/join", ticket, body).status


def repeat_joins(cluster, listener, sends_leaves, is_stopped):
    leave_time = time.monotonic()
    for index in range(MAX_JOIN_COUNT):
        if is_stopped.wait(JOIN_INTERVAL_S):
            return
        send_join(cluster, listener.ticket, index)
        if sends_leaves and time.monotonic() > leave_time:
            listener.send_command("leave")
            leave_time = time.monotonic() + LEAVE_INTERVAL_S


def list_join_statuses(cluster, sends_leaves):
    room = cluster.create_room()
    is_stopped = threading.Event()
    arguments = (
        cluster,
        wire_client.HttpMember(room, "listener", "listener"),
        sends_leaves,
        is_stopped,
    )
    threading.Thread(target=repeat_joins, args=arguments, daemon=True).start()
    time.sleep(15)
    statuses = []
    for index in range(FRIEND_COUNT):
        statuses.append(send_join(cluster, room.create_ticket(f"friend-{index}"), index))
        if statuses[-1] == 200:
            room.send_command("leave", user_id=f"friend-{index}")
        time.sleep(6)
    is_stopped.set()
    return statuses


def check_case(cluster):
    control_statuses, statuses = stage.map_in_parallel(
        lambda sends_leaves: list_join_statuses(cluster, sends_leaves), [False, True]
    )
    return stage.Verdict(
        set(statuses) == {200},
        f"the friends' joins got {statuses} (control: {control_statuses})",
        set(control_statuses) == {200},
    )


if __name__ == "__main__":
    stage.run_case(check_case, 22700)
