"""A take has 64 singers. A listener then joins, and a seated listener joins again as a singer.

Right: the listener gets a free seat, and the take keeps at most 64 singers. Control: with 63
singers the listener is admitted, and with 64 a new singer is refused.
"""

import contextlib
import time

import stage
import wire_client

MAX_SINGER_COUNT = 64


def try_visit(room, user_id, role):
    """Joins and leaves. Returns whether the join succeeded."""
    with contextlib.suppress(stage.ApiError):
        member = wire_client.HttpMember(room, user_id, role)
        time.sleep(0.5)
        stage.wait_until(lambda: member.send_command("leave").status == 200, 10, "the leave")
        return True
    return False


def check_case(cluster):
    room = cluster.create_room()
    wire_client.MixerSession(wire_client.HttpMember(room, "seated", "listener"))
    room.play_song()
    controls = [
        try_visit(room, f"singer-{index}", "singer") for index in range(MAX_SINGER_COUNT - 1)
    ]
    controls.append(try_visit(room, "listener", "listener"))
    controls.append(try_visit(room, "last", "singer"))
    controls.append(not try_visit(room, "excess", "singer"))
    is_listener_admitted = try_visit(room, "listener", "listener")
    try_visit(room, "seated", "singer")
    singer_count = len(room.get_take()["description"]["participants"])
    return stage.Verdict(
        is_listener_admitted and singer_count <= MAX_SINGER_COUNT,
        f"listener admitted: {is_listener_admitted}; the take has {singer_count} singers",
        all(controls),
    )


if __name__ == "__main__":
    stage.run_case(check_case, 23700)
