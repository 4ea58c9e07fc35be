"""An app instance that a second join replaced resumes after its successor has gone.

Cases: the successor left, and the room then applied 70 commands; the successor lost its seat to
60 s of silence. Control: the successor left, and the room then applied 10 commands.

Right (C11): a resumption by the replaced instance is refused.
"""

import time

import stage

SCENARIOS = {
    "control, leave and 10 commands": 10,
    "leave and 70 commands": 70,
    "seat timeout": None,
}


def is_resumption_granted(cluster, command_count):
    room = cluster.create_room()
    room.join_phone("ben")
    ticket = room.create_ticket("ana")

    def join_room(instance_id, **fields):
        body = {"instance_id": f"{instance_id:016x}", "protocol_version": 2, **fields}
        return cluster.call_api("/v1/member/join", body, ticket)

    join_room(1)
    join_room(2)
    if command_count is None:
        stage.wait_until(lambda: not room.find_member("ana"), 80, "the seat timeout")
    else:
        room.send_command("leave", ticket, flag=True)
        for index in range(command_count // 2):
            room.send_command("set_gain", user_id="ben", gain_db=-index / 10)
            room.send_command("seek", frame_index=index)
            time.sleep(0.6)
    try:
        join_room(1, is_resumption=True)
    except stage.ApiError:
        return False
    return room.find_member("ana") is not None


def check_case(cluster):
    grants = stage.map_in_parallel(
        lambda count: is_resumption_granted(cluster, count), list(SCENARIOS.values())
    )
    for name, is_granted in zip(SCENARIOS, grants):
        print(f"{name}: {'granted' if is_granted else 'refused'}")
    figure = f"{sum(grants[1:])} of 2 resumptions by a replaced instance got the seat"
    return stage.Verdict(not any(grants[1:]), figure, not grants[0])


if __name__ == "__main__":
    stage.run_case(check_case, 11500)
