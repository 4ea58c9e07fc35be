"""etcd's leader stalls three times for 0.6 s, and 0.5 s later the nodes are cut from it for 5 s.
It keeps its peers, so there is no election, and the other two members answer.

Right (C2, O13): in the cut, commands take at most 2 s. Failed requests are only printed.
Control: the same cut without the stalls.
"""

import collections
import contextlib
import os
import random
import signal
import threading
import time

import large_testbed

ROOM_COUNT = 8
STALL_S = 0.6
STALL_COUNT = int(os.environ.get("STALL_COUNT", 3))


def send_requests(testbed, room_id, samples, stop_event):
    """Sends commands to room_id, or creates and closes rooms if it is None."""
    while not stop_event.wait(random.uniform(0.3, 0.6)):
        start_time = time.monotonic()
        if room_id:
            path = f"/v1/rooms/{room_id}/commands"
            command = {"kind": "set_gain", "user_id": f"{room_id}-ana", "gain_db": -random.random()}
            status, _ = testbed.call_api("POST", path, command)
        else:
            status, room = testbed.call_api("POST", "/v1/rooms", {"seat_count": 2})
        samples.append((bool(room_id), start_time, time.monotonic() - start_time, status))
        if status == 201:
            testbed.call_api("POST", f"/v1/rooms/{room['room_id']}/commands", {"kind": "close"})


def get_leader(testbed):
    """Returns the name of etcd's leader, and its term."""
    for entry in testbed.run_etcdctl("endpoint", "status"):
        status, port = entry["Status"], int(entry["Endpoint"].rsplit(":", 1)[1])
        if status["leader"] == status["header"]["member_id"]:
            names = [name for name in testbed.list_nodes("etcd") if port in testbed.ports[name]]
            return names[0], status["raftTerm"]


def pause_node(testbed, name, duration_s):
    testbed.nodes[name].send_signal(signal.SIGSTOP)
    time.sleep(duration_s)
    testbed.nodes[name].send_signal(signal.SIGCONT)


def move_leader(testbed):
    """Starts a new term, in which every node selects the leader within 5 s."""
    statuses = [entry["Status"] for entry in testbed.run_etcdctl("endpoint", "status")]
    member_ids = {status["header"]["member_id"] for status in statuses}
    member_id = min(member_ids - {statuses[0]["leader"]})
    with contextlib.suppress(ValueError):  # The output is not JSON.
        testbed.run_etcdctl("move-leader", f"{member_id:x}")


def measure_cut(testbed, samples, stall_count):
    """Returns whether the requests met their limits, and the slowest command's latency."""
    move_leader(testbed)
    time.sleep(7)
    leader, term = get_leader(testbed)
    for _ in range(stall_count):
        pause_node(testbed, leader, STALL_S)
        time.sleep(0.5)
    start_time = time.monotonic()
    cut_id = testbed.cut_links(testbed.metrics_ports, [leader])
    time.sleep(5)
    testbed.restore_links(cut_id)
    time.sleep(1)
    rows = [row for row in samples if start_time < row[1] < start_time + 3]
    command_s = round(max(row[2] for row in rows if row[0]), 2)
    errors = dict(collections.Counter(row[3] for row in rows if row[3] not in (200, 201)))
    print(
        f"{stall_count} stalls: commands took up to {command_s} s, errors {errors}, "
        f"{get_leader(testbed)[1] - term} elections"
    )
    return command_s <= 2, command_s


def check_case(testbed):
    room_ids = [testbed.create_room() for _ in range(ROOM_COUNT)]
    for room_id in room_ids:
        testbed.join_phone(room_id, f"{room_id}-ana")
        testbed.send_command(room_id, "play")
    samples, stop_event = [], threading.Event()
    for room_id in [*room_ids, None, None, None]:
        arguments = (testbed, room_id, samples, stop_event)
        threading.Thread(target=send_requests, args=arguments, daemon=True).start()
    time.sleep(2)
    is_control_correct, control_s = measure_cut(testbed, samples, 0)
    verdicts, latencies_s = zip(
        *(measure_cut(testbed, samples, STALL_COUNT) for _ in range(3))
    )
    stop_event.set()
    figure = f"the slowest commands took {latencies_s} s, and {control_s} s in the control"
    return all(verdicts), figure, is_control_correct


if __name__ == "__main__":
    large_testbed.run_case(check_case, 12000, mixers=4, up_arguments=["--thread-seat-limit=100"])
