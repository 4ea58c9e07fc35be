"""A take ends with its song, however late the room's stop is."""

import time

import pytest

from support.api import FRAME_RATE

SONG_FRAME_COUNT = 15 * FRAME_RATE


@pytest.fixture(autouse=True)
def app(device, room):
    room.send_command("set_song", song={"id": "song", "frame_count": SONG_FRAME_COUNT})
    return device.start_singing(room)


def get_saved_end(take):
    return max(run["first_frame_index"] + run["frame_count"]
               for stem in take["stems"] for run in stem["ranges"])


def pause_nodes_over_song_end(cluster, role):
    for node_id in cluster.list_nodes(role):
        cluster.pause_node(node_id)
    time.sleep(SONG_FRAME_COUNT / FRAME_RATE + 4)  # The fault's duration.
    for node_id in cluster.list_nodes(role):
        cluster.resume_node(node_id)


def test_nothing_past_the_end_is_saved_after_a_seek_to_the_last_frames(room, app):
    for _ in range(8):  # The delay of the stop differs between takes.
        room.send_command("seek", frame_index=SONG_FRAME_COUNT - 5)
        assert get_saved_end(room.wait_for_take(is_complete=True)) <= SONG_FRAME_COUNT
        room.start_take()
        app.wait_for_frames("saved", FRAME_RATE // 2)


def test_nothing_past_the_end_is_saved_while_etcd_delays_the_stop(cluster, room):
    pause_nodes_over_song_end(cluster, "etcd")
    take = room.wait_for_take(is_complete=True)
    assert get_saved_end(take) <= SONG_FRAME_COUNT
    assert take["frame_count"] == SONG_FRAME_COUNT


def test_timeline_ends_with_the_song_although_the_mixers_were_frozen(cluster, room):
    pause_nodes_over_song_end(cluster, "mixer")
    segments = room.wait_for_take()["description"]["segments"]
    assert segments[-1]["start_tick"] - segments[0]["start_tick"] == SONG_FRAME_COUNT
