"""The primary's control thread hangs for over 20 s while its mix thread runs.

Only the main thread of the mixer is stopped (ptrace). The mixer thereby loses etcd and the stores,
and its lease expires. Both standbys are healthy.

Right: the room moves to a standby, so 20 s into the hang a command applies and the singer's frames
are being saved. Control: the whole process is stopped instead. The script needs permission to
ptrace its own descendants.
"""

import contextlib
import time

import room_support
import stage

HANG_S = 20
MAX_UNSAVED_FRAMES = 100


def run_scenario(cluster, stops_whole_process):
    """Returns whether the room applies commands and saves, and a description."""
    room = cluster.create_room()
    singer = room.join_phone("ann", tone_hz=450)
    room.join_phone("bob", "listener")
    stage.sleep_until(room.play_song() + 2)
    primary = room_support.get_node(cluster, room.get_state()["primary"])
    with contextlib.ExitStack() as stack:
        if stops_whole_process:
            cluster.pause_process(primary["pid"])
            stack.callback(cluster.resume_process, primary["pid"])
        else:
            stack.enter_context(room_support.stop_threads([primary["pid"]]))
        time.sleep(HANG_S)
        path = f"/v1/rooms/{room.id}/commands"
        status, _ = room_support.send_request(cluster, path, {"kind": "seek", "frame_index": 0})
        unsaved_count = singer.get_status()["unsaved_frame_count"]
        description = (
            f"{primary['id']} is {room_support.get_node(cluster, primary['id'])['state']}, the "
            "room "
            f"is on {room.get_state()['primary']}, a seek gets {status}, "
            f"{unsaved_count} frames are unsaved"
        )
    print(f"whole process: {stops_whole_process}; {description}")
    time.sleep(6)
    return status == 200 and unsaved_count <= MAX_UNSAVED_FRAMES, description


def check_case(cluster):
    is_control_correct, _ = run_scenario(cluster, True)
    return stage.Verdict(*run_scenario(cluster, False), is_control_correct)


if __name__ == "__main__":
    stage.run_case(check_case, 15800)
