"""The mixers are upgraded while the three stores, all up, still run f00763d (CUCKOO_CLIENT_PREFIX).

During a take, one standby crashes and restarts, and a singer's app is relaunched. Then etcd stops.
Expected (L16, C11, L10): the app joins again, and frames are saved without etcd.
Control: the stores are upgraded too.
"""

import os
import signal
import sys
import time

from testbed import enter_network_namespace, poll_until, run_case, wait_until


def check_after_upgrade(testbed, prefix, role):
    """Returns whether the relaunched app joined, and whether frames were saved without etcd."""
    for name in testbed.list_nodes(role):
        testbed.stop_node(name, signal.SIGTERM)
        testbed.commands[name][0] = f"{prefix}/bin/cuckoo"
        testbed.start_node(name)
        wait_until(testbed.is_healthy, 60, "every node to be up")
    time.sleep(2)
    room_id = testbed.create_room()
    user_id = f"ann-{role}"
    phone = testbed.join_phone(room_id, user_id)
    friend = testbed.join_phone(room_id, f"bob-{role}", slot=1)
    testbed.send_command(room_id, "play")
    time.sleep(2)
    standby = testbed.require_api("GET", f"/v1/rooms/{room_id}")["standbys"][0]
    testbed.stop_node(standby)
    testbed.start_node(standby)
    time.sleep(6)
    phone.process.kill()
    time.sleep(1)
    phone = testbed.start_phone(user_id, testbed.create_ticket(room_id, user_id))
    is_connected = bool(poll_until(lambda: phone.get_status().get("connected"), 10))
    testbed.stop_node("etcd-0")
    time.sleep(4)
    saved_count = friend.get_status()["saved"]
    time.sleep(3)
    is_saving = friend.get_status()["saved"] > saved_count
    testbed.start_node("etcd-0")
    wait_until(testbed.is_healthy, 60, "every node to be up")
    return is_connected, is_saving


def check_case(testbed, prefix):
    results, control_results = (
        check_after_upgrade(testbed, prefix, role) for role in ("mixer", "store")
    )
    figure = f"(rejoined, saving without etcd): {results} (control: {control_results})"
    return all(results), figure, all(control_results)


if __name__ == "__main__":
    enter_network_namespace()
    new_prefix, sys.argv[1] = os.path.realpath(sys.argv[1]), os.environ["CUCKOO_CLIENT_PREFIX"]
    run_case(lambda testbed: check_case(testbed, new_prefix), 10000, coordinators=1)
