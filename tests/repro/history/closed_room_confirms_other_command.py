"""After a room has closed, commands arrive that reuse the id of a command for another user.

Controls: the open room refuses the same commands, and the closed room answers true retries.

Right (C5): only a retry gets the first result. A command that was never applied does not get 200
with an event that never happened, such as the removal of the host by a listener without a seat.
"""

import time

import large_testbed
from testbed import wait_until

APPLIED_COMMANDS = [
    (None, {"id": f"{13:016x}", "kind": "set_muted", "user_id": "ana", "flag": True}),
    ("ana", {"id": f"{15:016x}", "kind": "set_ready", "flag": True}),
    ("host", {"id": f"{17:016x}", "kind": "remove", "user_id": "ana"}),
]
OTHER_COMMANDS = [
    (None, APPLIED_COMMANDS[0][1] | {"user_id": "host"}),
    ("host", APPLIED_COMMANDS[1][1]),
    ("listener", APPLIED_COMMANDS[2][1] | {"user_id": "host"}),
]


def check_case(testbed):
    room_id = testbed.create_room()
    tickets = {
        "host": testbed.join_phone(room_id, "host", "host").ticket,
        "ana": testbed.join_phone(room_id, "ana", slot=1).ticket,
        "listener": testbed.create_ticket(room_id, "listener", "listener"),
    }

    def send_commands(label, commands):
        statuses = []
        for issuer, command in commands:
            path = "/v1/member/commands" if issuer else f"/v1/rooms/{room_id}/commands"
            status, body = testbed.call_api("POST", path, command, tickets.get(issuer))
            print(f"{label}, from {issuer or 'the backend'}: {status} {body}")
            statuses.append(status)
        return statuses

    control_statuses = send_commands("first attempt", APPLIED_COMMANDS)
    open_statuses = send_commands("other command, open room", OTHER_COMMANDS)
    testbed.send_command(room_id, "close")
    wait_until(lambda: testbed.call_api("GET", f"/v1/rooms/{room_id}")[0] == 404, 30, "status 404")
    time.sleep(2)
    control_statuses += send_commands("retry, closed room", APPLIED_COMMANDS)
    statuses = send_commands("other command, closed room", OTHER_COMMANDS)
    return (
        all(400 <= status < 500 for status in statuses),
        f"commands that were never applied get {statuses} from the closed room",
        set(control_statuses) == {200} and 200 not in open_statuses,
    )


if __name__ == "__main__":
    large_testbed.run_case(check_case, 11300)
