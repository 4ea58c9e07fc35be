"""The backend mutes a singer who goes on sending or capturing.

One singer streams to the mixer and does not act on the mute. Another, on libcuckoo, is offline for
4 s around a mute of 2 s.

Right: the take has at most 5 frames that were sung between the mute's response and the unmute's
request, or for the offline singer the 300 ms at each edge that docs/protocol.md allows.
Control: the singer, on libcuckoo, is online.
"""

import time

import client_app
import fault_cluster
import stage
import wire_client

MAX_FRAME_COUNT = 5
OFFLINE_EDGE_FRAME_COUNT = 15


def send_mute(room):
    """Returns the first frame index that follows the response."""
    start_tick = room.get_take()["description"]["segments"][0]["start_tick"]
    request_time = time.monotonic()
    event = room.send_command("set_muted", user_id="guest", flag=True)
    return (
        event["tick"] - start_tick + 1 + round((time.monotonic() - request_time) * stage.FRAME_RATE)
    )


def check_app(cluster, is_offline):
    room, link = cluster.create_room(), stage.Link()
    client_app.join_app(room, "guest", tone_hz=400, link=link)
    stage.sleep_until(room.play_song() + 1)
    link.is_offline = is_offline
    time.sleep(1)
    first_index = send_mute(room)
    time.sleep(2)
    unmute = room.send_command("set_muted", user_id="guest", flag=False)
    time.sleep(1)
    link.is_offline = False
    time.sleep(5)
    room.send_command("stop")
    end_index = unmute["tick"] - room.wait_for_take()["description"]["segments"][0]["start_tick"]
    indexes = room.list_stored_frames("guest")
    count = sum(first_index <= index < end_index for index in indexes)
    interior = range(first_index + OFFLINE_EDGE_FRAME_COUNT, end_index - OFFLINE_EDGE_FRAME_COUNT)
    is_right = set(indexes).isdisjoint(interior) if is_offline else count <= MAX_FRAME_COUNT
    return is_right, f"{count} muted frames of a libcuckoo singer are stored"


def check_streaming_singer(cluster):
    room = cluster.create_room()
    session = wire_client.MixerSession(wire_client.HttpMember(room, "guest"))
    start_time = room.play_song()
    segment = room.get_take()["description"]["segments"][0]
    packets = wire_client.encode_opus(stage.make_voice(3))
    for index, packet in enumerate(packets, send_mute(room)):
        stage.sleep_until(start_time + index / stage.FRAME_RATE)
        stamp = segment["take_number"], segment["sequence"], index
        session.send_numbered_frame(segment["start_tick"] + index, stamp, packet)
    room.send_command("stop")
    session.settled_sequence = wire_client.MAX_SEQUENCE
    count = len(room.list_stored_frames("guest"))
    return count <= MAX_FRAME_COUNT, f"{count} muted frames of a streaming singer are stored"


def check_case(cluster):
    checks = [
        lambda: check_app(cluster, False),
        lambda: check_app(cluster, True),
        lambda: check_streaming_singer(cluster),
    ]
    return fault_cluster.make_verdict(*stage.map_in_parallel(lambda check: check(), checks))


if __name__ == "__main__":
    stage.run_case(check_case, 21500, uses_proxy=True)
