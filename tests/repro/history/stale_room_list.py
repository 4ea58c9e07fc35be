"""One coordinator is cut off from etcd for 15 s, while the others create and close a room and erase
a user.

Control: the same requests before the cut. Needs root, for a private network namespace.

Right (A6, A1, P8): the coordinator that is cut off gives an error, or a room list that has the new
room and lacks the closed one, and events without the erased user's id.
"""

import json
import time

import testbed as testbed_module


def list_wrong_answers(testbed, user_id, is_cut):
    cursor = testbed.require_api("GET", "/v1/events")["cursor"]
    old_room_id = testbed.create_room()
    ticket = testbed.create_ticket(old_room_id, user_id)
    testbed.require_api(
        "POST", "/v1/member/join", {"instance_id": f"{1:016x}", "protocol_version": 2}, ticket
    )
    testbed.send_command(old_room_id, "leave", user_id=user_id)
    time.sleep(1)
    if is_cut:
        testbed.cut_links(["coordinator-0"], testbed.list_nodes("etcd"))
    new_room_id = testbed.require_api("POST", "/v1/rooms", {}, coordinator=1)["room_id"]
    testbed.require_api(
        "POST", f"/v1/rooms/{old_room_id}/commands", {"kind": "close"}, coordinator=1
    )
    erasure = testbed.require_api("DELETE", f"/v1/users/{user_id}", coordinator=1)
    time.sleep(15)
    wrong_answers = []
    status, page = testbed.call_api("GET", "/v1/rooms", coordinator=0)
    room_ids = [room["room_id"] for room in page["rooms"]] if status == 200 else [new_room_id]
    if new_room_id not in room_ids:
        wrong_answers.append("the list lacks a room that is 15 s old")
    if old_room_id in room_ids:
        wrong_answers.append("the list has a room that closed 15 s ago")
    status, page = testbed.call_api("GET", f"/v1/events?cursor={cursor}", coordinator=0)
    if status == 200 and erasure["is_complete"] and user_id in json.dumps(page):
        wrong_answers.append("past events have the id of a user who was erased 15 s ago")
    return wrong_answers


def check_case(testbed):
    control = list_wrong_answers(testbed, "first-user", False)
    case = list_wrong_answers(testbed, "second-user", True)
    return not case, f"{len(case)} of 3 answers with status 200 are wrong: {case}", not control


if __name__ == "__main__":
    testbed_module.run_case(check_case, 11700)
