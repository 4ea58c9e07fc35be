"""One guest declares 4,096 ranges, the limit, for each of many runs of an app in one take.

The ranges lie in segments that the take does not have. After the take has finished, another
singer uploads 100 frames, and gets 200.

Right: those frames are in a revision within 30 s. The guest's joins and declarations may be
accepted or refused. Control: a room whose guest declares one range per run.
"""

import contextlib
import time

import stage
import wire_client

RUN_COUNT = 132
RANGE_COUNT = 4096
FRAME_COUNT = 100


def declare_run(room, take_number):
    """Joins as a new run of the guest's app, and sends an empty declaration to the mixer."""
    run = wire_client.HttpMember(room, "guest")
    session = wire_client.MixerSession(run)
    session.send_numbered_frame(
        0, (take_number, 0, 0), wire_client.encode_declaration(run.instance_id)
    )
    stage.poll_until(lambda: session.saved_end == 1, 1, 0.02)
    session.close()
    return run


def count_revised_frames(cluster, range_count):
    room = cluster.create_room()
    singer = wire_client.HttpMember(room, "singer")
    session = wire_client.MixerSession(singer)
    room.play_song()
    take_number, runs = room.get_take()["description"]["number"], []
    with contextlib.suppress(stage.ApiError):
        for _ in range(RUN_COUNT):
            runs.append(declare_run(room, take_number))
    room.send_command("remove", user_id="guest")
    room.send_command("stop")
    session.settled_sequence = wire_client.MAX_SEQUENCE
    room.wait_for_take()
    for index, run in enumerate(runs):
        first_segment = 2**31 + index * range_count
        ranges = [(first_segment + offset, 700_000, 700_000) for offset in range(range_count)]
        declaration = wire_client.encode_declaration(run.instance_id, 2, ranges)
        run.send_upload(wire_client.encode_upload(take_number, declaration=declaration), index % 3)
        time.sleep(0.04)
    time.sleep(5)
    packets = wire_client.encode_opus(stage.make_voice(FRAME_COUNT / stage.FRAME_RATE))
    response = singer.send_upload(
        wire_client.encode_upload(take_number, [(take_number, 0, packets)])
    )
    if response.status != 200 or response.body["refused_ranges"]:
        print(f"the singer's upload got {response}")
        return 0
    stage.poll_until(lambda: len(room.list_stored_frames("singer")) == FRAME_COUNT, 35, 5)
    return len(room.list_stored_frames("singer"))


def check_case(cluster):
    control_count, case_count = stage.map_in_parallel(
        lambda range_count: count_revised_frames(cluster, range_count), [1, RANGE_COUNT]
    )
    return stage.Verdict(
        case_count == FRAME_COUNT,
        f"after 35 s the take has {case_count} of the other singer's {FRAME_COUNT} acknowledged "
        f"frames (control: {control_count})",
        control_count == FRAME_COUNT,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 23000)
