"""etcd loses its data during a take, and the room's primary mixer dies with it.

Right (O17, A20): until its seal, the take is open or unavailable, and never unknown.
Control: the same restarts with etcd's data kept.
"""

import shutil
import time

import testbed as testbed_module
from testbed import wait_until


def measure_wrong_answers(testbed, loses_data):
    """Returns, by request, the seconds from the first wrong answer to the last."""
    room_id = testbed.create_room()
    testbed.join_phone(room_id, f"singer-{loses_data}")
    take_id = f"{room_id}-{testbed.send_command(room_id, 'play')['segment']['take_number']}"
    path = f"/v1/takes/{take_id}"
    token = testbed.require_api("POST", f"{path}/links", {})["token"]
    time.sleep(4)
    testbed.processes[-1].kill()
    primary = testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"]
    for name in [*testbed.list_nodes("etcd"), primary]:
        testbed.stop_node(name)
    for name in testbed.list_nodes("etcd"):
        if loses_data:
            flag = next(flag for flag in testbed.commands[name] if flag.startswith("--data-dir="))
            shutil.rmtree(flag.removeprefix("--data-dir="))
            testbed.commands[name].append("--initial-cluster-token=lost-1")
        testbed.start_node(name)
    wrong_times, end_time, is_deletion_due = {}, time.monotonic() + 90, True
    while time.monotonic() < end_time:
        status, take = testbed.call_api("GET", path)
        if status == 200 and take["state"] == "finished":
            break
        are_wrong = {
            "read": status == 404,
            "link": testbed.call_api("GET", f"{path}?token={token}", token="")[0] == 404,
            "list": testbed.call_api("GET", f"/v1/rooms/{room_id}/takes") == (200, {"takes": []}),
        }
        if status == 404 and is_deletion_due:
            are_wrong["delete"], is_deletion_due = testbed.call_api("DELETE", path)[0] == 404, False
        for name in filter(are_wrong.get, are_wrong):
            wrong_times.setdefault(name, []).append(time.monotonic())
        time.sleep(0.2)
    print(f"loses_data={loses_data}: {status}, {[s['frame_count'] for s in take.get('stems', [])]}")
    testbed.start_node(primary)
    wait_until(testbed.is_healthy, 60, "every node to be up")
    return {name: round(times[-1] - times[0], 1) for name, times in wrong_times.items()}


def check_case(testbed):
    control, case = [measure_wrong_answers(testbed, loses_data) for loses_data in (False, True)]
    return not case, f"seconds of 404 or an empty list: {case}", not control


if __name__ == "__main__":
    testbed_module.run_case(check_case, 12000)
