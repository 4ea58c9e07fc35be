"""One partition of 30 s cuts the room's primary and one singer from everything else.

Trigger: the backend mutes or removes that singer, through the new primary on the other side.
Expected (C9, P6): the take has no frame from over 1 s after the acknowledged command.
Control: the singer alone is cut off.
"""

import time

from testbed import poll_until, run_case, wait_until

PARTITION_DURATION_S = 30
GRACE_TICKS = 50


def count_forbidden_frames(testbed, kind, cuts_primary):
    """Returns the number of stored frames from over 1 s after the command."""
    wait_until(testbed.is_healthy, 90, "every node to be up")
    room_id, user_id = testbed.create_room(), f"ann-{kind}-{cuts_primary}"
    singer = testbed.join_phone(room_id, user_id)
    friend = testbed.join_phone(room_id, f"bob-{kind}-{cuts_primary}", slot=1)
    take_id = f"{room_id}-{testbed.send_command(room_id, 'play')['sequence']}"
    time.sleep(3)
    primary = testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"]
    minority = [singer.device, primary] if cuts_primary else [singer.device]
    cut_id = testbed.cut_links(minority, [*testbed.list_nodes(), friend.device])
    time.sleep(3)
    event = testbed.send_command(room_id, kind, user_id=user_id, flag=kind == "set_muted")
    time.sleep(PARTITION_DURATION_S - 3)
    testbed.restore_links(cut_id)
    time.sleep(8)
    testbed.send_command(room_id, "stop")
    poll_until(lambda: (testbed.wait_for_take(take_id) or {}).get("is_complete"), 45, 1)
    take = testbed.wait_for_take(take_id)
    for phone in (singer, friend):
        phone.send_line("leave_room")
    ranges = take["stems"][0]["ranges"]
    end_index = event["tick"] + GRACE_TICKS - take["description"]["segments"][0]["start_tick"]
    print(
        f"{kind}, cuts_primary={cuts_primary}: limit {end_index}, ranges {ranges}, "
        f"is_complete {take['is_complete']}, {singer.get_status()}"
    )
    return sum(
        run["first_frame_index"] + offset > end_index
        for run in ranges
        for offset in range(run["frame_count"])
    )


def check_case(testbed):
    mute_count = count_forbidden_frames(testbed, "set_muted", True)
    removal_count = count_forbidden_frames(testbed, "remove", True)
    control_count = count_forbidden_frames(testbed, "set_muted", False)
    figure = (
        f"{mute_count} frames from over 1 s after the mute are in the take, and {removal_count} "
        f"after the removal (control: {control_count})"
    )
    return mute_count + removal_count == 0, figure, control_count == 0


if __name__ == "__main__":
    run_case(check_case, 10000, up_arguments=["--thread-seat-limit=400"])
