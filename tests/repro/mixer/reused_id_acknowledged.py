"""The backend mutes ann, and 66 commands later mutes bob with the same Idempotency-Key.

Right: the second mute gets 409, or it gets 200 and bob is muted (C1). Control: the same request
without the 66 commands in between.
"""

import time

import room_support
import stage


def check_reuse(cluster, command_count):
    room = cluster.create_room()
    for user_id in ("ann", "bob"):
        room_support.join_over_http(cluster, room.create_ticket(user_id))

    def send_mute(user_id):
        body = {"kind": "set_muted", "user_id": user_id, "flag": True}
        path = f"/v1/rooms/{room.id}/commands"
        return room_support.send_request(cluster, path, body, headers={"Idempotency-Key": "mute"})

    send_mute("ann")
    for index in range(command_count):
        room.send_command("set_gain", user_id="ann", gain_db=-(index % 9))
        time.sleep(0.4)
    status, body = send_mute("bob")
    is_muted = room.find_member("bob")["is_muted"]
    return (status, is_muted) in ((409, False), (200, True)), (
        f"status {status}, sequence {body.get('sequence')}, and is_muted of bob is {is_muted}"
    )


def check_case(cluster):
    control, case = stage.map_in_parallel(lambda count: check_reuse(cluster, count), [0, 66])
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 21400)
