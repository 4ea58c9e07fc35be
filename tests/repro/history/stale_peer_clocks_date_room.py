"""Every node's wall clock steps 1 h forward at once, as when a `cuckoo up` host resumes from sleep.

All clocks agree before and after. The step is simulated by LD_PRELOAD in the nodes only.
Trigger: the room is created 1 s after the step, in an idle cluster. Control: 5 s later.
Expected: started_unix_ms is the time of the play, and a recovery does not move the song position.
"""

import os
import struct
import subprocess
import time

from testbed import run_case, wait_until

STEP_S = 3600
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long* offset_s;
__attribute__((constructor)) static void map_offset(void) {
  offset_s = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("OFFSET_FILE"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec* value) {
  static int (*read_clock)(clockid_t, struct timespec*);
  if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = read_clock(clock, value);
  if (result == 0 && clock == CLOCK_REALTIME && offset_s) value->tv_sec += *offset_s;
  return result;
}
"""


def restart_with_library(testbed):
    """Returns the descriptor of the file that holds the clock offset."""
    library_path, offset_path = testbed.directory / "clock.so", testbed.directory / "offset"
    offset_path.write_bytes(bytes(8))
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path]
    subprocess.run(command, input=LIBRARY_SOURCE.encode(), check=True)
    for name in testbed.list_nodes(("mixer", "store", "coordinator")):
        variables = [f"LD_PRELOAD={library_path}", f"OFFSET_FILE={offset_path}"]
        testbed.commands[name][:0] = ["env", *variables]
        testbed.stop_node(name)
        testbed.start_node(name)
    wait_until(testbed.is_healthy, 90, "every node to be up")
    time.sleep(8)
    return os.open(offset_path, os.O_WRONLY)


def start_take(testbed, offset_s):
    """Returns the room id, the monotonic time of the play, and the error of started_unix_ms."""
    room_id = testbed.create_room()
    testbed.send_command(room_id, "set_song", song={"id": "song", "frame_count": 15000})
    testbed.join_phone(room_id, f"user-{room_id}")
    take_id = f"{room_id}-{testbed.send_command(room_id, 'play')['sequence']}"
    expected_s = time.time() + offset_s
    time.sleep(1)
    testbed.send_command(room_id, "stop")
    started_ms = testbed.wait_for_take(take_id)["description"]["started_unix_ms"]
    testbed.send_command(room_id, "play")
    return room_id, time.monotonic(), round(started_ms / 1000 - expected_s)


def check_case(testbed):
    descriptor = restart_with_library(testbed)
    for attempt in range(1, 5):  # The outcome depends on the phase of a poll every 3 s.
        os.pwrite(descriptor, struct.pack("q", attempt * STEP_S), 0)
        time.sleep(1)
        case = start_take(testbed, attempt * STEP_S)
        print(f"attempt {attempt}: started_unix_ms is off by {case[2]} s")
        if abs(case[2]) > 2 or attempt == 4:
            break
        testbed.send_command(case[0], "close")
        time.sleep(6 + 0.7 * attempt)
    time.sleep(5)
    control = start_take(testbed, attempt * STEP_S)
    cut_id = testbed.cut_links([f"user-{case[0]}", f"user-{control[0]}"], testbed.list_nodes())
    for action in (testbed.stop_node, testbed.start_node):
        for name in testbed.list_nodes("mixer"):
            action(name)
    time.sleep(15)
    testbed.restore_links(cut_id)
    time.sleep(12)
    results = []
    for room_id, play_time, error_s in (case, control):
        room = testbed.require_api("GET", f"/v1/rooms/{room_id}")
        print(f"{time.monotonic() - play_time:.0f} s into a song of 300 s: {room['playback']}")
        results.append(abs(error_s) <= 2 and room["playback"] == "playing")
    figure = f"started_unix_ms is off by {case[2]} s (control: {control[2]} s)"
    return results[0], figure, results[1]


if __name__ == "__main__":
    run_case(check_case, 10000, coordinators=1, up_arguments=["--thread-seat-limit=400"])
