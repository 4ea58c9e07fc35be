"""A room has 256 removed users. One of them joins with a new ticket, and is removed again.

Right: the removal succeeds, because the room still has 256 removed users. Control: the same with
255 removed users.
"""

import stage
import wire_client

MAX_REMOVED_COUNT = 256


def remove_user(room, user_id):
    """Returns the first status other than 429."""

    def try_removal():
        body, path = {"kind": "remove", "user_id": user_id}, f"/v1/rooms/{room.id}/commands"
        status = wire_client.call_backend(room.cluster, "POST", path, body).status
        return status != 429 and status

    return stage.poll_until(try_removal, 10, 0.25)


def check_case(cluster):
    room = cluster.create_room()
    for index in range(MAX_REMOVED_COUNT - 1):
        remove_user(room, f"user-{index}")
    wire_client.HttpMember(room, "user-0")
    control_status = remove_user(room, "user-0")
    remove_user(room, "last")
    wire_client.HttpMember(room, "user-0")
    status = remove_user(room, "user-0")
    return stage.Verdict(
        status == 200,
        f"the removal got status {status} (control: {control_status})",
        control_status == 200,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 23800)
