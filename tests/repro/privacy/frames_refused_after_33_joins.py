"""A singer's app joins 33 times during one take. The last run is muted, unmuted, and then sings.

It uploads 50 frames that it captured unmuted, and every run sends a correct declaration. No
documented limit is exceeded.

Right: the frames are accepted and the take is complete; or the join is refused. Control: 32 joins.
"""

import struct
import time

import xxhash

import stage
import wire_client

FRAME_COUNT = 50


def run_scenario(cluster, join_count):
    room = cluster.create_room()
    wire_client.MixerSession(wire_client.HttpMember(room, "listener", "listener"))
    room.play_song()
    take_number = room.get_take()["description"]["number"]
    try:
        runs = [wire_client.HttpMember(room, "singer") for _ in range(join_count)]
    except stage.ApiError as error:
        return True, str(error)
    for is_muted in (True, False):
        runs[-1].send_command("set_muted", flag=is_muted)
        time.sleep(1)
    first_index = room.get_state()["frame_index"]
    time.sleep(2)
    packets = wire_client.encode_opus(stage.make_voice(FRAME_COUNT / stage.FRAME_RATE))
    runs[-1].send_upload(
        wire_client.encode_upload(take_number, [(take_number, first_index, packets)])
    )
    hash_sum = sum(
        xxhash.xxh3_64_intdigest(packet, seed=take_number << 32 | index)
        for index, packet in enumerate(packets, first_index)
    )
    for run in runs:
        ranges = [(take_number, first_index, FRAME_COUNT)] if run is runs[-1] else []
        declaration = wire_client.encode_declaration(run.instance_id, 1, ranges)
        declaration += b"\x21" + struct.pack("<Q", hash_sum % 2**64 if ranges else 0)
        run.send_upload(wire_client.encode_upload(take_number, declaration=declaration))
        time.sleep(0.11)
    runs[-1].send_command("leave", flag=True)
    room.send_command("stop")
    is_complete, stored_count = room.wait_for_take()["is_complete"], len(
        room.list_stored_frames("singer")
    )
    figure = f"{stored_count} of {FRAME_COUNT} unmuted frames stored, is_complete {is_complete}"
    return is_complete and stored_count == FRAME_COUNT, figure


def check_case(cluster):
    control, case = stage.map_in_parallel(lambda count: run_scenario(cluster, count), [32, 33])
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 23600)
