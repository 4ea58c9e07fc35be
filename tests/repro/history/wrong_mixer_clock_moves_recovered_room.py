"""One mixer's wall clock is 20 s ahead when it admits rooms. Later all mixers restart.

The mixers are down for 8 s, and return with right clocks. The singers sing on, and cannot reach
the cluster for 20 s, so a coordinator's sweep places the rooms again.

Right: the room's clock continues, so the backing track neither stops nor jumps, and the singers
hear each other when they return. Control: the rooms that another mixer admitted.
"""

import subprocess
import time

import numpy as np

import testbed as testbed_module
from client import process_faults

OFFLINE_S = 20
BLOCK_TYPE = np.dtype([("time", "f8"), ("position", "i8"), ("tones", "u4"), ("is_muted", "u4")])


def restart_with_wrong_clock(testbed, name, clock_error_s):
    library_path = testbed.directory / "process_faults.so"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path]
    subprocess.run(command, input=process_faults.LIBRARY_SOURCE.encode(), check=True)
    command = testbed.commands[name]
    variables = [f"LD_PRELOAD={library_path}", f"CLOCK_OFFSET_S={clock_error_s}"]
    testbed.commands[name] = ["env", *variables, *command]
    testbed.stop_node(name)
    testbed.start_node(name)
    testbed.commands[name] = command
    testbed_module.wait_until(testbed.is_healthy, 60, f"the restart of {name}")
    time.sleep(5)


def create_room(testbed, is_on_first_mixer):
    other_room_ids = []  # They stay open, because placement prefers the less utilized mixer.
    for _ in range(60):
        room_id = testbed.create_room()
        primary = testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"]
        if (primary == "mixer-0") == is_on_first_mixer:
            for other_room_id in other_room_ids:
                testbed.send_command(other_room_id, "close")
            return room_id
        other_room_ids.append(room_id)
        time.sleep(0.2)
    raise RuntimeError("the expected mixer admitted no room")


def measure_playback(phone, kill_time, restart_time):
    """Returns the backing position's shift against time, and the silence after restart_time."""
    blocks = np.fromfile(f"{phone.output_prefix}.bin", BLOCK_TYPE)
    playing = blocks[(blocks["position"] >= 0) & (blocks["time"] > kill_time - 1)]
    steps_s = np.diff(playing["position"]) / 48000 - np.diff(playing["time"])
    heard_times = blocks["time"][(blocks["tones"] != 0) & (blocks["time"] > restart_time)]
    return {
        "shift_s": round(steps_s.sum(), 2),
        "silence_s": round(min(heard_times, default=np.inf) - restart_time, 1),
    }


def check_case(testbed):
    restart_with_wrong_clock(testbed, "mixer-0", 20)
    room_ids = [create_room(testbed, is_case) for is_case in (False, True, True)]
    phones = [
        [testbed.join_phone(room_id, f"user-{index}-{slot}", slot=slot) for slot in range(2)]
        for index, room_id in enumerate(room_ids)
    ]
    take_ids = [
        f"{room_id}-{testbed.send_command(room_id, 'play')['sequence']}" for room_id in room_ids
    ]
    time.sleep(15)
    kill_time = time.monotonic()
    devices = [phone.device for pair in phones for phone in pair]
    cut_id = testbed.cut_links(devices, testbed.list_nodes())
    for name in testbed.list_nodes("mixer"):
        testbed.stop_node(name)
    time.sleep(8)
    for name in testbed.list_nodes("mixer"):
        testbed.start_node(name)
    time.sleep(OFFLINE_S - 8)
    testbed.restore_links(cut_id)
    restart_time = time.monotonic()
    time.sleep(32)
    for room_id in room_ids:
        testbed.send_command(room_id, "close")
    results = []
    for take_id, (phone, _) in zip(take_ids, phones):
        take = testbed.wait_for_take(take_id)
        results.append(measure_playback(phone, kill_time, restart_time))
        print(results[-1], take["is_complete"], take["stems"][0]["ranges"])
    control, *cases = [abs(item["shift_s"]) < 1 and item["silence_s"] < 12 for item in results]
    return all(cases), f"rooms of the wrong clock: {results[1:]}", control


if __name__ == "__main__":
    testbed_module.run_case(check_case, 21600)
