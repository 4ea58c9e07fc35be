"""A machine with a room's primary, a coordinator and an etcd member is cut from the other nodes.

The room fails over. The backend stops the song, removes a singer and later closes the room, and
reads the room from the cut-off coordinator, which it still reaches. Control: reads from another
coordinator. Needs root, for a private network namespace.

Right (A1, A7, C1): a read shows every acknowledged command, or fails.
"""

import time

import testbed as testbed_module
from testbed import wait_until


def check_case(testbed):
    room_id = testbed.create_room()
    path = f"/v1/rooms/{room_id}"
    for slot, user_id in enumerate(["ana", "ben"]):
        testbed.join_phone(room_id, user_id, slot=slot)
    testbed.send_command(room_id, "play")
    time.sleep(3)
    cut_index = int(testbed.require_api("GET", path)["primary"].split("-")[1])
    other_index = (cut_index + 1) % 3
    testbed.cut_links(
        [name for name in testbed.list_nodes() if name.endswith(f"-{cut_index}")],
        testbed.list_nodes() + ["ana", "ben"],
    )
    stale_counts = {cut_index: 0, other_index: 0}
    for command in [{"kind": "stop"}, {"kind": "remove", "user_id": "ben"}, {"kind": "close"}]:

        def try_command():
            status, event = testbed.call_api(
                "POST",
                f"{path}/commands",
                command,
                coordinator=other_index,
                headers={"Idempotency-Key": command["kind"]},
            )
            return status == 200 and event["sequence"]

        sequence = wait_until(try_command, 30, f"{command['kind']} to succeed")
        for delay_s in (0, 4):
            time.sleep(delay_s)
            for index in stale_counts:
                status, room = testbed.call_api("GET", path, coordinator=index)
                if status == 200 and room["sequence"] < sequence:
                    stale_counts[index] += 1
                    print(
                        f"{delay_s} s after {command['kind']} at sequence {sequence}: sequence "
                        f"{room['sequence']}, {room['playback']}, {len(room['members'])} "
                        f"members, is_reachable {room['is_reachable']}"
                    )
    return (
        stale_counts[cut_index] == 0,
        f"{stale_counts[cut_index]} of 6 reads returned an old state with status 200",
        stale_counts[other_index] == 0,
    )


if __name__ == "__main__":
    testbed_module.run_case(check_case, 12000)
