"""A singer vanishes and the take is stopped. 17 s later the room's three mixers, of six, die.

etcd and the stores stay healthy. Right: the take finishes within 30 s of its stop, or at least
within 5 s of the room's new placement. Control: the same without the mixers' death.
"""

import time

import testbed as testbed_module


def measure_finish(testbed, kills_mixers):
    """Returns the seconds from the stop to the new placement, and to the finished take."""
    room_id = testbed.create_room()
    phone = testbed.join_phone(room_id, f"singer-{room_id}")
    take_id = f"{room_id}-{testbed.send_command(room_id, 'play')['sequence']}"
    time.sleep(3)
    phone.process.kill()
    testbed.send_command(room_id, "stop")
    stop_time, placement_s = time.monotonic(), 0
    if kills_mixers:
        time.sleep(17)
        room = testbed.require_api("GET", f"/v1/rooms/{room_id}")
        names = [room["primary"], *room["standbys"]]
        for name in names:
            testbed.nodes[name].kill()

        def has_new_primary():
            status, body = testbed.call_api("GET", f"/v1/rooms/{room_id}")
            return status == 200 and body["primary"] not in names

        testbed_module.wait_until(has_new_primary, 60, "the new placement")
        placement_s = time.monotonic() - stop_time
    testbed.wait_for_take(take_id, 90)
    return placement_s, time.monotonic() - stop_time


def check_case(testbed):
    _, control_s = measure_finish(testbed, False)
    print(f"control: finished after {control_s:.1f} s")
    placement_s, finish_s = measure_finish(testbed, True)
    figure = f"placed again {placement_s:.1f} s after the stop, finished after {finish_s:.1f} s"
    return finish_s <= max(30, placement_s + 5), figure, control_s <= 30


if __name__ == "__main__":
    testbed_module.run_case(check_case, 21600, mixers=6)
