"""One of two singers is cut from the primary, and reaches both standbys and every coordinator.

Trigger: the room has moved twice in the last 90 s, because of a rolling restart (SIGTERM).
Expected (S3): the first revision of a take that stops 10 s into the cut has all the frames of
that singer. Control: a room that has not moved.
"""

import signal
import time

from testbed import run_case, wait_until


def count_missing_frames(testbed, restart_count):
    room_id = testbed.create_room()
    phones = [
        testbed.join_phone(room_id, f"user-{restart_count}-{slot}", slot=slot) for slot in (0, 1)
    ]

    def get_primary():
        return testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"]

    for _ in range(restart_count):
        primary = get_primary()
        testbed.stop_node(primary, signal.SIGTERM)
        testbed.start_node(primary)
        wait_until(testbed.is_healthy, 90, "every node to be up")
        time.sleep(3)
    take_id = f"{room_id}-{testbed.send_command(room_id, 'play')['sequence']}"
    time.sleep(3)
    primary = get_primary()
    cut_id = testbed.cut_links([phones[0].device], [primary])
    time.sleep(10)
    print(f"cut from {primary}, now on {get_primary()}: {phones[0].get_status()}")
    testbed.send_command(room_id, "stop")
    stop_time = time.monotonic()
    take = testbed.wait_for_take(take_id)
    counts = [sum(run["frame_count"] for run in stem["ranges"]) for stem in take["stems"]]
    print(
        f"{restart_count} restarts: finished after {time.monotonic() - stop_time:.1f} s, frames "
        f"{counts}, is_complete {take['is_complete']}, {phones[0].get_status()}"
    )
    testbed.restore_links(cut_id)
    for phone in phones:
        phone.send_line("leave_room")
    return counts[1] - counts[0]


def check_case(testbed):
    control_count, count = count_missing_frames(testbed, 0), count_missing_frames(testbed, 2)
    figure = f"the first revision lacks {count} frames (control: {control_count})"
    return count < 100, figure, control_count < 100


if __name__ == "__main__":
    run_case(check_case, 10000, up_arguments=["--thread-seat-limit=400"])
