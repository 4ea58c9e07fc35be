"""etcd's leader stalls three times for 0.6 s, and 0.5 s later the nodes are cut from it for 5 s.
It keeps its peers, so there is no election, and the other two members answer.

Right result: in the cut, commands take at most 2 s. Failed requests are only printed.
Control: the same cut without the stalls.
"""

import collections
import contextlib
import random
import threading
import time

from measurement import Verdict, run_measurement
from support.polling import wait_until
from testbed import Testbed

ROOM_COUNT = 8
STALL_S = 0.6
STALL_COUNT = 3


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


def get_member_status(testbed, node_id):
    return wait_until(lambda: testbed.call_etcd(node_id, "maintenance/status"), "etcd's status")


def get_leader(testbed):
    """Returns the name of etcd's leader, and its term."""
    node_id = testbed.wait_for_etcd_leader()
    return node_id, int(get_member_status(testbed, node_id)["raftTerm"])


def pause_node(testbed, node_id, duration_s):
    testbed.pause_node(node_id)
    time.sleep(duration_s)
    testbed.resume_node(node_id)


def move_leader(testbed):
    """Starts a new term, in which every node selects the leader within 5 s."""
    leader_id = testbed.wait_for_etcd_leader()
    header = get_member_status(testbed, min(set(testbed.etcd_ids) - {leader_id}))["header"]
    testbed.call_etcd(leader_id, "maintenance/transfer-leadership",
                      {"targetID": header["member_id"]})


def measure_cut(testbed, samples, stall_count):
    """Returns whether the requests met their limits, and the slowest command's latency."""
    move_leader(testbed)
    time.sleep(7)
    leader, term = get_leader(testbed)
    for _ in range(stall_count):
        pause_node(testbed, leader, STALL_S)
        time.sleep(0.5)
    start_time = time.monotonic()
    firewall = testbed.sandbox.firewall
    cut_id = firewall.cut_links(set(testbed.nodes) - set(testbed.etcd_ids), [leader])
    time.sleep(5)
    firewall.restore_links(cut_id)
    time.sleep(1)
    rows = [row for row in samples if start_time < row[1] < start_time + 3]
    command_s = round(max(row[2] for row in rows if row[0]), 2)
    errors = dict(collections.Counter(row[3] for row in rows if row[3] not in (200, 201)))
    print(
        f"{stall_count} stalls: commands took up to {command_s} s, errors {errors}, "
        f"{get_leader(testbed)[1] - term} elections"
    )
    return command_s <= 2, command_s


def start_singing(testbed):
    room = testbed.create_room()
    user_id = f"{room.id}-ana"
    phone = testbed.start_phone(user_id, room.create_ticket(user_id))
    wait_until(lambda: phone.get_status().get("connected"), f"{user_id} to connect")
    room.start_take()
    return room.id


def measure_cuts(testbed):
    room_ids = [start_singing(testbed) for _ in range(ROOM_COUNT)]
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
    return Verdict(all(verdicts), figure, is_control_correct)


def measure(prefix):
    with contextlib.closing(Testbed(prefix)) as testbed:
        return measure_cuts(testbed.start(etcd_count=3, mixer_count=4, coordinator_count=3))


if __name__ == "__main__":
    run_measurement(measure)
