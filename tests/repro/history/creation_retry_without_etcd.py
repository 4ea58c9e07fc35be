"""A room's creation is retried after the coordinator that answered it and etcd have died.

Expected (A4): the retry is not refused, because its room exists.
Control (L14): a new Idempotency-Key is refused.
"""

import time

from testbed import run_case, wait_until


def check_case(testbed):
    def create_room(key, coordinator):
        headers = {"Idempotency-Key": key}
        return testbed.call_api("POST", "/v1/rooms", headers=headers, coordinator=coordinator)

    wait_until(lambda: create_room("used", 0)[0] == 201, 30, "the admission of a room")
    time.sleep(0.5)
    for name in ["coordinator-0", *testbed.list_nodes("etcd")]:
        testbed.stop_node(name)
    codes = {key: create_room(key, 1)[1]["error"]["code"] for key in ("used", "new")}
    return codes["used"] == "unknown_outcome", f"by key: {codes}", codes["new"] == "no_capacity"


if __name__ == "__main__":
    run_case(check_case, 10000)
