"""The backend retries a seek with the same id after 66 other commands, and a rejected pause with
the same id after 34 other rejections.

Right: the seek is not applied a second time, and the pause is never applied. Control: 10 commands
or rejections lie in between.
"""

import contextlib
import os
import time

import fault_cluster
import stage
import wire_client


def try_command(room, kind, **fields):
    """Returns the sequence of the applied command, or None if it is rejected."""
    with contextlib.suppress(stage.ApiError):
        return fault_cluster.send_command(room, kind, **fields)["sequence"]
    return None


def check_applied_command(cluster, other_count):
    room, command_id = cluster.create_room(), os.urandom(8).hex()
    wire_client.MixerSession(wire_client.HttpMember(room, "ann"))
    room.play_song()
    first_sequence, start_time = (
        try_command(room, "seek", id=command_id, frame_index=500),
        time.monotonic(),
    )
    for index in range(other_count):
        fault_cluster.send_command(room, "set_gain", user_id="ann", gain_db=-(index % 10) - 1)
    second_sequence = try_command(room, "seek", id=command_id, frame_index=500)
    return first_sequence and second_sequence in (None, first_sequence), (
        f"one seek got sequence {first_sequence} and, {time.monotonic() - start_time:.0f} s later, "
        f"{second_sequence}"
    )


def check_rejected_command(cluster, other_count):
    room, command_id = cluster.create_room(), os.urandom(8).hex()
    wire_client.MixerSession(wire_client.HttpMember(room, "ann"))
    start_time = time.monotonic()
    if try_command(room, "pause", id=command_id):
        raise RuntimeError("a pause was applied in a stopped room")
    for _ in range(other_count):
        try_command(room, "pause", id=os.urandom(8).hex())
    fault_cluster.send_command(room, "play")
    sequence = try_command(room, "pause", id=command_id)
    return sequence is None, (
        f"a rejected pause got sequence {sequence} on its retry "
        f"{time.monotonic() - start_time:.0f} s later"
    )


def check_case(cluster):
    checks = [(check_applied_command, 10), (check_rejected_command, 10)]
    checks += [(check_applied_command, 66), (check_rejected_command, 34)]
    first, second, *cases = stage.map_in_parallel(lambda entry: entry[0](cluster, entry[1]), checks)
    return fault_cluster.make_verdict((first[0] and second[0], f"{first[1]}; {second[1]}"), *cases)


if __name__ == "__main__":
    stage.run_case(check_case, 21600)
