"""The mixers return to f00763d, as the changelog allows, while a room is open.

The backend has removed one user and muted another. Trigger: a third user of the room was erased.
Expected (P6, P7): the removed user's ticket is still refused, and the mute outlasts a rejoin.
Control: a room without the erasure. CUCKOO_CLIENT_PREFIX is the install prefix of f00763d.
"""

import os
import time
from pathlib import Path

import deployment
import stage


def join_room(cluster, ticket):
    body = {"protocol_version": 2, "instance_id": os.urandom(8).hex()}
    return cluster.try_api("/v1/member/join", body, token=ticket)


def prepare_room(cluster, name, erased_kinds):
    room_id, tickets = cluster.create_room(), {}
    cluster.join_singers(room_id, [f"{name}-singer"])
    for kind in ("removed", "muted", "erased"):
        body = {"user_id": f"{name}-{kind}", "role": "singer"}
        tickets[kind] = cluster.call_api(f"/v1/rooms/{room_id}/tickets", body)["ticket"]
        status, content = join_room(cluster, tickets[kind])
        if status != 200:
            raise RuntimeError(f"join: status {status}: {content}")
    cluster.send_command(room_id, "remove", user_id=f"{name}-removed")
    cluster.send_command(room_id, "set_muted", user_id=f"{name}-muted", flag=True)
    for kind in ("muted", "erased"):
        cluster.send_command(room_id, "leave", user_id=f"{name}-{kind}")
    for kind in erased_kinds:
        cluster.call_api(f"/v1/users/{name}-{kind}", method="DELETE")
    return room_id, tickets


def read_restrictions(cluster, room_id, tickets):
    """Returns the status of the removed user's join, and is_muted of the muted user."""
    status = join_room(cluster, tickets["removed"])[0]
    join_room(cluster, tickets["muted"])
    members = cluster.call_api(f"/v1/rooms/{room_id}")["members"]
    return status, next(m["is_muted"] for m in members if m["user_id"].endswith("-muted"))


def check_case(prefix, base_port, erased_kinds=("erased",)):
    with deployment.Deployment(prefix, base_port) as cluster:
        cluster.start_cluster()
        rooms = [prepare_room(cluster, "control", ()), prepare_room(cluster, "case", erased_kinds)]
        cluster.prefix = Path(os.environ["CUCKOO_CLIENT_PREFIX"])
        for node_id in cluster.list_node_ids("coordinator") + cluster.list_node_ids("mixer"):
            cluster.stop_node(node_id)
            cluster.start_node(node_id)
            cluster.wait_for_nodes()
            time.sleep(2)
        control, result = [read_restrictions(cluster, *room) for room in rooms]
    return stage.Verdict(
        result == (403, True),
        f"(status of the removed user's join, is_muted) is {result} (control: {control})",
        control == (403, True),
    )


if __name__ == "__main__":
    deployment.run_script(check_case, 20000)
