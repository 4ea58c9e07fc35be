"""One mixer's wall clock is 60 s ahead when it admits a room. Later all mixers restart.

The singer is offline for 22 s meanwhile and sings on. Then the app is killed, and is relaunched
online with its spool. Every clock is right from the mixers' restart on.

Right: every spooled frame is saved. Control: a room that another mixer admitted.
"""

import time

import testbed as testbed_module
from wrong_mixer_clock_moves_recovered_room import create_room, restart_with_wrong_clock


def check_case(testbed):
    restart_with_wrong_clock(testbed, "mixer-0", 60)
    room_ids = {"control": create_room(testbed, False), "case": create_room(testbed, True)}
    phones = [testbed.join_phone(room_id, user_id) for user_id, room_id in room_ids.items()]
    take_ids = [
        f"{room_id}-{testbed.send_command(room_id, 'play')['sequence']}"
        for room_id in room_ids.values()
    ]
    time.sleep(5)
    cut_id = testbed.cut_links(room_ids, testbed.list_nodes())
    for name in testbed.list_nodes("mixer"):
        testbed.stop_node(name)
    for name in testbed.list_nodes("mixer"):
        testbed.start_node(name)
    time.sleep(22)
    for phone in phones:
        phone.process.kill()
        phone.process.wait()
    testbed.restore_links(cut_id)
    phones = [testbed.join_phone(room_id, user_id) for user_id, room_id in room_ids.items()]
    time.sleep(10)
    for room_id in room_ids.values():
        testbed.send_command(room_id, "close")
    end_events = []
    for phone, take_id in zip(phones, take_ids):
        end_events.append(testbed_module.wait_until(phone.get_end_event, 60, "the session's end"))
        take = testbed.wait_for_take(take_id)
        print(phone.user_id, phone.get_status(), take["is_complete"], take["stems"][0])
    control, case = end_events
    figure = f"the relaunched app ended with result {case['result']}: {case['error']}"
    return case["result"] == 0, figure, control["result"] == 0


if __name__ == "__main__":
    testbed_module.run_case(check_case, 21600)
