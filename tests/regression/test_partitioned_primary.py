"""A primary that is cut off with a singer saves nothing that the other side has forbidden."""

import pytest

from support.api import FRAME_RATE, count_frames
from support.app import Device
from support.polling import wait_until

# The skew of clocks and the delay of announcements that docs/protocol.md allows, rounded up.
GRACE_FRAME_COUNT = FRAME_RATE


def cut_off_primary(cluster, room, device):
    """Returns the cut's id, once a standby has taken the room over."""
    primary_id = room.get_state()["primary"]
    cut_id = cluster.sandbox.firewall.cut_links(
        [primary_id, device.name], [*cluster.nodes, "friend", "tablet"])
    wait_until(lambda: room.get_state()["primary"] != primary_id, "the takeover")
    return cut_id


@pytest.fixture
def friend(cluster, room):
    """A singer who stays with the majority."""
    return Device(cluster, "friend").join_room(room)


@pytest.mark.parametrize("kind, closes_room", [
    ("set_muted", False), ("remove", False), ("set_muted", True),
], ids=["mute", "removal", "mute_and_close"])
def test_no_frame_after_a_command_is_saved(cluster, room, friend, device, kind, closes_room):
    app = device.start_singing(room)
    cut_id = cut_off_primary(cluster, room, device)
    event = room.send_command(kind, user_id=device.name, flag=kind == "set_muted")
    frame_count = app.count_captured_frames() + 4 * GRACE_FRAME_COUNT
    wait_until(lambda: app.count_captured_frames() >= frame_count, "frames after the command")
    room.send_command("close" if closes_room else "stop")
    friend.leave_room()
    if closes_room:
        room.wait_for_take()
    cluster.sandbox.firewall.restore_links(cut_id)
    app.leave_room()

    take = room.wait_for_take(is_complete=True)
    description = take["description"]
    (member_id,) = [participant["member_id"] for participant in description["participants"]
                    if participant["user_id"] == device.name]
    (stem,) = [stem for stem in take["stems"] if stem["member_id"] == member_id]
    saved_end = max(run["first_frame_index"] + run["frame_count"] for run in stem["ranges"])
    assert saved_end <= event["tick"] - description["segments"][0]["start_tick"] + GRACE_FRAME_COUNT


def test_every_frame_that_either_device_of_a_user_counts_as_saved_is_in_the_take(
        cluster, room, friend, device):
    tablet = Device(cluster, "tablet")
    apps = [device.start_singing(room), friend]
    cut_id = cut_off_primary(cluster, room, device)
    apps.append(tablet.start_app(room.create_ticket(device.name)).join_room())
    apps[-1].wait_for_frames("saved", 4 * GRACE_FRAME_COUNT)
    cluster.sandbox.firewall.restore_links(cut_id)
    room.send_command("stop")
    saved_count = sum(app.leave_room()["saved_frame_count"] for app in apps)
    assert count_frames(room.wait_for_take(is_complete=True)) >= saved_count
