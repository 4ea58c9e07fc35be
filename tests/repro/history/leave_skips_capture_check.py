"""A partition leaves both standbys, the stores and a singer's phone without the primary and etcd.

The user moves to a tablet on the primary's side, 3 s into the partition.
Trigger: a `leave` comes first, with the user's ticket or from the backend with `flag`.
Control: the tablet only joins, which gets 503 until the partition ends (MISS-70).
Expected (B2, B3): every frame that either device counts as saved is in the take.
"""

import time

from testbed import run_case, wait_until


def count_lost_frames(testbed, user_id, leave_issuer):
    wait_until(testbed.is_healthy, 90, "every node to be up")
    room_id = testbed.create_room()
    phone = testbed.join_phone(room_id, user_id)
    take_id = f"{room_id}-{testbed.send_command(room_id, 'play')['sequence']}"
    time.sleep(3)
    primary = testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"]
    standbys = [name for name in testbed.list_nodes("mixer") if name != primary]
    cut_id = testbed.cut_links(
        [*standbys, *testbed.list_nodes("store"), phone.device],
        [primary, "etcd-0", "coordinator-0", f"{user_id}-tablet"],
    )
    time.sleep(3)
    ticket = testbed.create_ticket(room_id, user_id)
    if leave_issuer == "member":
        print("leave:", testbed.call_api("POST", "/v1/member/commands", {"kind": "leave"}, ticket))
    elif leave_issuer == "backend":
        command = {"kind": "leave", "user_id": user_id, "flag": True}
        print("leave:", testbed.call_api("POST", f"/v1/rooms/{room_id}/commands", command))
    tablet = testbed.start_phone(user_id, ticket, 2, f"{user_id}-tablet")
    time.sleep(10)
    print("the tablet joined during the partition:", tablet.get_status().get("connected"))
    testbed.restore_links(cut_id)
    time.sleep(10)
    testbed.send_command(room_id, "stop")
    testbed.wait_for_take(take_id)
    time.sleep(3)
    saved_counts = [device.get_status().get("saved", 0) for device in (phone, tablet)]
    for device in (phone, tablet):
        device.process.kill()
    time.sleep(5)
    take = testbed.wait_for_take(take_id)
    stored_count = sum(stem["frame_count"] for stem in take["stems"])
    print(f"{user_id}: saved {saved_counts}, stored {stored_count}")
    return max(0, sum(saved_counts) - stored_count)


def check_case(testbed):
    control_count = count_lost_frames(testbed, "ann", None)
    counts = [count_lost_frames(testbed, issuer, issuer) for issuer in ("member", "backend")]
    figure = f"{counts} saved frames are not in the takes (control: {control_count})"
    return not any(counts), figure, control_count == 0


if __name__ == "__main__":
    run_case(check_case, 10000, coordinators=1, up_arguments=["--thread-seat-limit=400"])
