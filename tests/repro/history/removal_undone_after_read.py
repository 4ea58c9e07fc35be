"""An erasure (CASE=delete: a deletion) reaches one store, which then crashes with the coordinator.

Expected (S9, S22): once a read has shown the removal, no later read returns the removed data.
CASE=control: the same faults, but the write reaches two stores.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import large_testbed
from testbed import poll_until

CASE = os.environ.get("CASE", "erase")


def check_case(testbed):
    def read_take():
        status, take = testbed.call_api("GET", f"/v1/takes/{take_id}", coordinator=1)
        if status not in (200, 404):
            return "?"
        return "P" if status == 200 and len(take["stems"]) == 2 else "r"

    room_id = testbed.create_room()
    for slot in range(2):
        testbed.join_phone(room_id, f"user{slot}", slot=slot)
    take_id = f"{room_id}-{testbed.send_command(room_id, 'play')['segment']['take_number']}"
    time.sleep(3)
    testbed.send_command(room_id, "close")
    testbed.wait_for_take(take_id)
    time.sleep(8)
    is_control_correct = read_take() == "P"
    testbed.cut_links(["coordinator-0"], ["store-2"])
    path = "/v1/users/user0" if CASE == "erase" else f"/v1/takes/{take_id}"
    testbed.nodes["store-0"].send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        reply = executor.submit(testbed.call_api, "DELETE", path, coordinator=0)
        time.sleep(0.1)
        if CASE == "erase":
            # Its two listings precede the read of the take's state. The second waits up to 0.5 s
            # for store-2 and etcd.
            steps = (("store-1", "store-0", 0.1), ("store-0", "store-1", 0.6))
            for first, second, delay_s in steps:
                testbed.nodes[first].send_signal(signal.SIGSTOP)
                time.sleep(0.03)
                testbed.nodes[second].send_signal(signal.SIGCONT)
                time.sleep(delay_s)
        if CASE != "control":
            testbed.cut_links(["coordinator-0"], ["store-1"])
        testbed.nodes["store-0"].send_signal(signal.SIGCONT)
        answers = "r" if poll_until(lambda: read_take() == "r", 1, 0.005) else "P"
        testbed.stop_node("store-0")
        testbed.stop_node("coordinator-0")
    print("DELETE:", reply.result())
    # The cuts stay, because the sockets of the dead process would still deliver the write.
    for _ in range(20):
        answers += read_take()
        time.sleep(0.5)
    return (
        "rP" not in answers.replace("?", ""),
        f"reads (P: present, r: removed; the crash follows the first): {answers}",
        is_control_correct and "r" in answers,
    )


if __name__ == "__main__":
    large_testbed.run_case(check_case, 12000, up_arguments=["--thread-seat-limit=400"])
