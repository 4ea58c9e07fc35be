"""Two stores are down during a take, and a singer's app is relaunched.

Trigger: before that, the room's primary was restarted with SIGTERM, three times. All five mixers,
one store, etcd and the coordinator are up. Control: no mixer is restarted.
Expected (L16, C11, S12): the app joins again within 10 s.
"""

import signal
import time

from testbed import poll_until, run_case, wait_until


def check_rejoin(testbed, user_id, restart_count):
    wait_until(testbed.is_healthy, 90, "every node to be up")
    room_id = testbed.create_room()
    phone = testbed.join_phone(room_id, user_id)
    testbed.join_phone(room_id, f"{user_id}-friend", slot=1)
    testbed.send_command(room_id, "play")
    time.sleep(2)
    stores = testbed.list_nodes("store")[:2]
    for name in stores:
        testbed.stop_node(name)
    for _ in range(restart_count):
        name = testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"]
        print(f"{name} exits with {testbed.stop_node(name, signal.SIGTERM)}")
        testbed.start_node(name)
        time.sleep(5)
    phone.process.kill()
    time.sleep(1)
    phone = testbed.start_phone(user_id, testbed.create_ticket(room_id, user_id))
    is_connected = bool(poll_until(lambda: phone.get_status().get("connected"), 10))
    for name in stores:
        testbed.start_node(name)
    return is_connected


def check_case(testbed):
    is_control_connected = check_rejoin(testbed, "ann", 0)
    is_connected = check_rejoin(testbed, "bob", 3)
    figure = f"the relaunched app joined: {is_connected} (control: {is_control_connected})"
    return is_connected, figure, is_control_connected


if __name__ == "__main__":
    run_case(check_case, 10000, mixers=5, coordinators=1, up_arguments=["--thread-seat-limit=400"])
