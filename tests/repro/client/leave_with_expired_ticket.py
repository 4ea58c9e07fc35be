"""A singer whose ticket has expired during the session leaves the room.

Right: ENDED is CUCKOO_OK, and the seat is free. Control: a ticket that has not expired.
"""

import time

import client_app
import stage

TICKET_LIFETIME_S = 5


def leave_after_delay(cluster, lifetime_s):
    """Returns whether the outcome is correct, and a description."""
    room = cluster.create_room()
    ticket = cluster.call_api(
        f"/v1/rooms/{room.id}/tickets", {"user_id": "singer", "expires_in_s": lifetime_s}
    )["ticket"]
    singer = client_app.join_app(room, "singer", ticket=ticket)
    time.sleep(TICKET_LIFETIME_S + 1)
    end_result = singer.leave_room(timeout_s=20)["end_result"]
    has_seat = room.find_member("singer") is not None
    return end_result == ("OK", "") and not has_seat, f"ENDED {end_result}, has a seat: {has_seat}"


def check_case(cluster):
    (is_control_correct, control_figure), outcome = stage.map_in_parallel(
        lambda lifetime_s: leave_after_delay(cluster, lifetime_s), [3600, TICKET_LIFETIME_S]
    )
    print(f"control: {control_figure}")
    return stage.Verdict(*outcome, is_control_correct)


if __name__ == "__main__":
    stage.run_case(check_case, 16500)
