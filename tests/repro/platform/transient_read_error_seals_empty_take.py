"""A read error that passes must not make a seal list intact, saved chunks as lost.

Trigger: from just before a take's stop, pread() on the stores' segment files fails with EIO for
10 s (strace), as during a fault of shared storage. No byte on disk is changed.
Control: strace traces the same calls without failing them.

Right result (S7, B3): the take finishes, at the latest after the errors end, and its revision 1 has
every frame that was acknowledged as saved.
"""

import contextlib
import time

import node_control
import stage

FAULT_DURATION_S = 10


def count_frames(cluster, injection):
    """Returns the numbers of acknowledged frames, and of frames in the first and newest
    revision."""
    room = cluster.create_room()
    phone = room.join_phone("ann", tone_hz=440)
    room.play_song()
    time.sleep(4)
    with contextlib.ExitStack() as stack:
        for node in cluster.list_nodes():
            if node["role"] == "store":
                paths = list((cluster.data_directory / node["id"]).glob("**/*.segment"))
                fault = node_control.inject_fault(cluster, node["pid"], "pread64", injection, paths)
                stack.enter_context(fault)
        room.send_command("stop")
        time.sleep(FAULT_DURATION_S if injection else 3)
    room.wait_for_take()
    saved_count = phone.leave_room()["saved_frame_count"]

    def count_revision_frames(query):
        take = cluster.call_api(f"/v1/takes/{room.take_id}{query}")
        return sum(stem["frame_count"] for stem in take["stems"])

    stage.poll_until(lambda: count_revision_frames("") == saved_count, 40, 1)
    return saved_count, count_revision_frames("?revision=1"), count_revision_frames("")


def check_case(cluster):
    control = count_frames(cluster, None)
    saved_count, first_count, newest_count = count_frames(cluster, "error=EIO")
    return stage.Verdict(
        first_count == saved_count,
        f"revision 1 has {first_count} of {saved_count} saved frames, and the newest revision "
        f"{newest_count} (control: {control[1]} of {control[0]})",
        control[0] == control[1] > 0,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 25200)
