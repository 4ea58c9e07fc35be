"""A store runs for 0.7 s under a wrong id, and then under its own, while a peer is down.

The default id has the host name, so moving a disk to another machine has this effect.
CASE=control: both starts use the store's own id.
Expected (S14): its disk lacks nothing, so the take is readable again without an operator.
"""

import os
import time

import large_testbed
from testbed import poll_until


def check_case(testbed):
    def read_take():
        return testbed.call_api("GET", f"/v1/takes/{take_id}")[0]

    room_id = testbed.create_room()
    testbed.join_phone(room_id, "alice")
    take_id = f"{room_id}-{testbed.send_command(room_id, 'play')['segment']['take_number']}"
    time.sleep(3)
    testbed.send_command(room_id, "close")
    testbed.wait_for_take(take_id)
    testbed.stop_node("store-2")
    is_control_correct = read_take() == 200
    path = testbed.data_directory / "store-1/node.toml"
    first_id = "store-1" if os.environ.get("CASE") == "control" else "store-newhost"
    for node_id in (first_id, "store-1"):
        testbed.stop_node("store-1")
        path.write_text(large_testbed.replace_settings(path.read_text(), id=node_id))
        testbed.start_node("store-1")
        time.sleep(0.7)
    poll_until(lambda: read_take() == 200, 45, 1)
    page = testbed.read_metrics_page("store-1", "/metrics")
    trust = [line for line in page.splitlines() if line.startswith("cuckoo_store_trust")]
    status = read_take()
    return status == 200, f"the take gets {status}; store-1 has {trust}", is_control_correct


if __name__ == "__main__":
    large_testbed.run_case(check_case, 12000, up_arguments=["--thread-seat-limit=400"])
