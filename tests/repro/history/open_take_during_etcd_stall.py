"""Every etcd member stalls for 0.8 s, as under a slow fsync, while an open take is read.

Expected: the read waits for etcd, as that of a room does. Control: the read of the room.
"""

import signal
import threading
import time

from testbed import run_case


def read_during_stall(testbed, path):
    def signal_members(signal_number):
        for name in testbed.list_nodes("etcd"):
            testbed.nodes[name].send_signal(signal_number)

    time.sleep(3)
    signal_members(signal.SIGSTOP)
    timer = threading.Timer(0.8, signal_members, [signal.SIGCONT])
    timer.start()
    status, _ = testbed.call_api("GET", path)
    timer.join()
    return status


def check_case(testbed):
    room_id = testbed.create_room()
    testbed.join_phone(room_id, "ana")
    testbed.send_command(room_id, "play")
    (take,) = testbed.require_api("GET", f"/v1/rooms/{room_id}/takes")["takes"]
    room_status = read_during_stall(testbed, f"/v1/rooms/{room_id}")
    status = read_during_stall(testbed, f"/v1/takes/{take['take_id']}")
    return status == 200, f"the take got {status}, and its room {room_status}", room_status == 200


if __name__ == "__main__":
    run_case(check_case, 10000, coordinators=1)
