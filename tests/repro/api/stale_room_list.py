"""One coordinator loses its connections to etcd. Through another, one room is closed and one
created.

Right: 10 s later, GET /v1/rooms on the first coordinator either fails with 503, as its event feed
does, or lists the current rooms (A1, A6); `cuckoo room list` prints the current rooms or fails.
Control: the same changes before the connections are lost.
"""

import json
import time

import api_support
import stage

SETTLING_S = 10
CLI_RUN_COUNT = 15


def replace_room(cluster, old_room):
    old_room.send_command("close")
    return cluster.create_room()


def list_room_ids(cluster, url):
    response = api_support.send_request(cluster, "GET", "/v1/rooms", url=url)
    rooms = response.body["rooms"] if response.status == 200 else []
    return response.status, [room["room_id"] for room in rooms if not room["is_closed"]]


def check_case(cluster):
    url, link = api_support.insert_etcd_proxy(cluster, 2)
    closed_room = replace_room(cluster, cluster.create_room())
    time.sleep(3)
    is_control_correct = list_room_ids(cluster, url) == (200, [closed_room.id])
    print(f"control: the list is current: {is_control_correct}")

    link.is_offline = True
    time.sleep(1)
    open_room = replace_room(cluster, closed_room)
    time.sleep(SETTLING_S)
    status, room_ids = list_room_ids(cluster, url)
    print(f"closed room: {closed_room.id}; open room: {open_room.id}")
    print(f"GET /v1/rooms: status {status}, {json.dumps(room_ids)}")
    print(
        "GET /v1/events: status", api_support.send_request(cluster, "GET", "/v1/events", url=url)[0]
    )
    results = [cluster.run_cli("room", "list") for _ in range(CLI_RUN_COUNT)]
    stale_count = sum(code == 0 and open_room.id not in output for code, output in results)
    is_list_correct = status == 503 or room_ids == [open_room.id]
    return stage.Verdict(
        is_list_correct and stale_count == 0,
        f"after {SETTLING_S} s the list has status {status} and is "
        f"{'correct' if is_list_correct else 'stale'}; "
        f"{stale_count} of {CLI_RUN_COUNT} runs of `room list` exit with 0 and omit the open room",
        is_control_correct,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 18500)
