"""A singer whose ticket has expired leaves by its upload token after its seat has changed owner.

Right: the leave frees no other seat. Control: the singer has its seat.
"""

import time

import client_app
import stage

TICKET_LIFETIME_S = 6
CASES = ("control", "replaced", "removed", "reused", "listener", "host", "muted", "closed")


def leave_after_change(cluster, case):
    """Returns whether the outcome is correct, and a description."""
    room, link = cluster.create_room(), stage.Link()
    role = case if case in ("listener", "host") else "singer"
    singer = client_app.App(
        cluster,
        cluster.call_api(
            f"/v1/rooms/{room.id}/tickets",
            {"user_id": "singer", "role": role, "expires_in_s": TICKET_LIFETIME_S},
        )["ticket"],
        link=link,
    ).join_room()
    time.sleep(TICKET_LIFETIME_S + 1)
    expected_users, successor = set(), None
    if case == "muted":
        room.send_command("set_muted", user_id="singer", flag=True)
    if case == "closed":
        room.send_command("close")
    if case in ("replaced", "removed", "reused"):
        link.is_offline = True
        if case != "replaced":
            room.send_command("remove", user_id="singer")
        user_id = "other" if case == "reused" else "singer"
        successor = client_app.join_app(room, user_id)
        expected_users.add(user_id)
    singer.call_device("begin_leave")
    time.sleep(0.5)
    link.is_offline = False
    stage.poll_until(lambda: singer.get_status()["end_result"], 25)
    time.sleep(2)
    end_result = singer.get_status()["end_result"]
    users = expected_users
    if case != "closed":
        users = {member["user_id"] for member in room.get_state()["members"]}
    is_correct = (
        users == expected_users
        and end_result is not None
        and not (successor and successor.get_status()["end_result"])
    )
    for app in filter(None, (singer, successor)):
        app.kill_process()
    return is_correct, f"{case}: ENDED {end_result}, members {sorted(users)}"


def check_case(cluster):
    results = [leave_after_change(cluster, case) for case in CASES]
    for _, description in results:
        print(description)
    wrong_count = sum(not is_correct for is_correct, _ in results)
    return stage.Verdict(wrong_count == 0, f"{wrong_count} wrong outcomes", results[0][0])


if __name__ == "__main__":
    stage.run_case(check_case, 16500, uses_proxy=True)
