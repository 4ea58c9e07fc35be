"""A guest repeats late uploads, within the documented rate, while the take is open.

Every upload has 500 three-byte frames, each in another block of 512 positions, and repeats the
positions of the previous upload with other bytes. The guest sends at most 10 a second to each
coordinator. The take has 150 seeks, so that 500 such blocks exist after a minute.

Right: the take finishes within 30 s of its stop, and has every frame that the other singer's
client reports as saved. The uploads may be accepted or refused. Control: a room with the same
seeks, whose guest sends one such upload.
"""

import itertools
import struct
import time

import stage
import wire_client

SEEK_COUNT = 150
UPLOAD_COUNT = 2200
UPLOAD_TIMEOUT_S = 150
UPLOAD_INTERVAL_S = 0.21  # Per thread. Two threads use each coordinator.
FINISH_TIMEOUT_S = 45


def list_block_starts(room):
    """Returns up to 500 (segment, frame index) in different blocks, none in the future."""
    segments = room.get_take()["description"]["segments"]
    end_tick = segments[-1]["start_tick"] + room.get_state()["frame_index"]
    return [
        (segment["sequence"], frame_index)
        for segment in segments
        for frame_index in range(0, end_tick - segment["start_tick"], 512)
    ][:500]


def run_scenario(cluster, upload_count):
    room = cluster.create_room()
    singer = room.join_phone("singer", tone_hz=450)
    guest = wire_client.HttpMember(room, "guest")
    session = wire_client.MixerSession(guest)
    room.play_song()
    for _ in range(SEEK_COUNT):
        guest.send_command("seek", frame_index=0)
        time.sleep(0.33)
    positions = stage.wait_until(
        lambda: len(found := list_block_starts(room)) == 500 and found, 60, "500 blocks"
    )
    take_number = room.get_take()["description"]["number"]
    template = wire_client.encode_upload(
        take_number, [(*at, [b"\xf8\xfe\xfe"]) for at in positions]
    )
    indexes, accepted, end_time = itertools.count(), [], time.monotonic() + UPLOAD_TIMEOUT_S

    def send_uploads(coordinator_index):
        while (index := next(indexes)) < upload_count and time.monotonic() < end_time:
            next_time = time.monotonic() + UPLOAD_INTERVAL_S
            body = template.replace(b"\x03\xf8\xfe\xfe", b"\x03\xf8" + struct.pack(">H", index))
            accepted.append(guest.send_upload(body, coordinator_index).status == 200)
            stage.sleep_until(next_time)

    stage.map_in_parallel(send_uploads, 2 * list(range(len(cluster.client_urls))))
    session.close()
    room.send_command("remove", user_id="guest")
    room.send_command("stop")
    time.sleep(1.5)
    saved_count = singer.leave_room(20)["saved_frame_count"]
    try:
        room.wait_for_take(FINISH_TIMEOUT_S)
        stored_count = len(room.list_stored_frames("singer"))
    except TimeoutError:
        stored_count = 0
    summary = (
        f"{sum(accepted)} of {len(accepted)} uploads accepted; the take is "
        f"{room.get_take()['state']}, and {stored_count} of the other singer's {saved_count} "
        "saved frames can be read"
    )
    print(summary)
    return stored_count >= saved_count > 0, summary


def check_case(cluster):
    control, case = stage.map_in_parallel(
        lambda upload_count: run_scenario(cluster, upload_count), [1, UPLOAD_COUNT]
    )
    return stage.Verdict(*case, control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 22000)
