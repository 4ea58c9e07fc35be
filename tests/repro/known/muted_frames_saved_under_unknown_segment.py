"""The backend mutes a guest during a take. From 2 s later, the guest's app sends 250 frames whose
stamps name, as their segment, the sequence number of the mute, which began no segment.

Right: the take has none of them. Control: the stamps name the true segment.
"""

import time

import fault_cluster
import stage
import wire_client

FRAME_INDEXES = range(150, 400)


def check_segment(cluster, is_segment_unknown):
    room = cluster.create_room()
    session = wire_client.MixerSession(wire_client.HttpMember(room, "guest"))
    start_time = room.play_song()
    mute = room.send_command("set_muted", user_id="guest", flag=True)
    segment = room.get_take()["description"]["segments"][0]
    sequence = mute["sequence"] if is_segment_unknown else segment["sequence"]
    voice = stage.make_voice(8)
    packets = wire_client.encode_opus(voice)
    for index in FRAME_INDEXES:
        stage.sleep_until(start_time + index / stage.FRAME_RATE)
        stamp = segment["take_number"], sequence, index
        session.send_numbered_frame(segment["start_tick"] + index, stamp, packets[index])
    time.sleep(1)
    room.send_command("stop")
    session.settled_sequence = wire_client.MAX_SEQUENCE
    room.wait_for_take()
    stored_count = len(cluster.call_api(f"/v1/takes/{room.take_id}/frames")["frames"])
    mix = stage.read_wav(cluster.call_api(f"/v1/takes/{room.take_id}/mix"))
    return stored_count == 0, (
        f"of {len(FRAME_INDEXES)} muted frames, {session.saved_end} were acknowledged, "
        f"{stored_count} "
        f"are in the take and {stage.match_frames(mix, voice).sum()} are audible in its mix"
    )


def check_case(cluster):
    return fault_cluster.make_verdict(
        *stage.map_in_parallel(lambda flag: check_segment(cluster, flag), [False, True])
    )


if __name__ == "__main__":
    stage.run_case(check_case, 21400)
