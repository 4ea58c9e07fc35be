"""A singer's app stalls 60 times for 30 to 400 ms in a song, as on a busy phone.

Right (K15): cuckoo_get_backing_position is -1 only while no song plays.
Control: a singer in the same room who does not stall.
"""

import random
import signal
import time
from pathlib import Path

import large_testbed
import testbed as testbed_module

STALL_COUNT = 60


def count_missing_positions(phone, start_time, end_time):
    data = Path(f"{phone.output_prefix}.bin").read_bytes()
    size = len(data) - len(data) % large_testbed.BLOCK.size
    return sum(
        start_time < block_time < end_time and position < 0
        for block_time, position, _, _ in large_testbed.BLOCK.iter_unpack(data[:size])
    )


def check_case(testbed):
    room_id = testbed.create_room()
    stalling, steady = [testbed.join_phone(room_id, user_id) for user_id in ("ann", "ben")]
    testbed.send_command(room_id, "play")
    time.sleep(3)
    start_time, generator = time.monotonic(), random.Random(1)
    for _ in range(STALL_COUNT):
        stalling.process.send_signal(signal.SIGSTOP)
        time.sleep(generator.uniform(0.03, 0.4))
        stalling.process.send_signal(signal.SIGCONT)
        time.sleep(generator.uniform(0.1, 0.9))
    end_time = time.monotonic()
    time.sleep(1)
    case, control = [count_missing_positions(p, start_time, end_time) for p in (stalling, steady)]
    return case == 0, f"{case} blocks in the song had position -1; control {control}", control == 0


if __name__ == "__main__":
    testbed_module.run_case(check_case, 10000)
