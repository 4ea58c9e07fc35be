"""Five rooms each reach one per-take or per-room limit through ordinary requests.

Right:
- a stem is complete after 33 runs of the singer's app that all left normally (control: 32 runs);
- a take with 64 singers still admits a listener to a free seat (control: it refuses a singer);
- such a take gets no 65th singer through a listener's second join;
- with 256 removed users, one of them who returned with a new ticket can be removed again;
- a seek to the song's last frame does not make the take longer than the song's frame_count.
"""

import time

import room_support
import stage


def retry_while_limited(send):
    """Returns the first status of send() other than 429."""
    return stage.wait_until(lambda: (status := send()[0]) != 429 and status, 30, "the rate limit")


def send_command(room, kind, **fields):
    path, body = f"/v1/rooms/{room.id}/commands", {"kind": kind, **fields}
    return retry_while_limited(lambda: room_support.send_request(room.cluster, path, body))


def join_room(room, user_id, role="singer"):
    ticket = room.create_ticket(user_id, role)
    return retry_while_limited(lambda: room_support.join_over_http(room.cluster, ticket))


def check_app_runs(room, run_count):
    room.play_song()
    saved_count = 0
    for _ in range(run_count):
        phone = room.join_phone("ann", tone_hz=450)
        time.sleep(1)
        saved_count += phone.leave_room()["saved_frame_count"]
        phone.process.kill()
    send_command(room, "stop")
    take = room.wait_for_take()
    text = (
        f"{run_count} runs: is_complete {take['is_complete']} with "
        f"{take['stems'][0]['frame_count']} of {saved_count} frames"
    )
    return {text: take["is_complete"]}


def check_singer_limit(room):
    room.play_song()
    for index in range(64):
        join_room(room, f"singer-{index}")
        send_command(room, "leave", user_id=f"singer-{index}")
    if join_room(room, "singer-64") != 409:
        raise RuntimeError("the take did not refuse its 65th singer")
    status = join_room(room, "guest", "listener")
    join_room(room, "resident")
    send_command(room, "leave", user_id="resident")
    send_command(room, "stop")
    singer_count = len(room.wait_for_take()["stems"])
    return {
        f"a listener's join at 64 singers gets {status}": status == 200,
        f"the take has {singer_count} singers": singer_count <= 64,
    }


def check_removal_limit(room):
    for index in range(256):
        send_command(room, "remove", user_id=f"user-{index}")
    join_room(room, "user-0")
    status = send_command(room, "remove", user_id="user-0")
    return {f"removing one of 256 removed users again gets {status}": status == 200}


def check_seek_to_end(room):
    frame_counts = []
    for _ in range(4):
        send_command(room, "set_song", song={"id": "song", "frame_count": 500})
        room.play_song()
        send_command(room, "seek", frame_index=499)
        frame_counts.append(room.wait_for_take()["frame_count"])
    return {f"takes of a song of 500 frames have {frame_counts}": max(frame_counts) <= 500}


def check_case(cluster):
    def run_check(check):
        room = cluster.create_room()
        room.join_phone("resident", "listener")
        return check(room)

    control, *results = stage.map_in_parallel(
        run_check,
        [
            lambda room: check_app_runs(room, 32),
            lambda room: check_app_runs(room, 33),
            check_singer_limit,
            check_removal_limit,
            check_seek_to_end,
        ],
    )
    print(f"control: {list(control)}")
    failures = [text for result in results for text, is_correct in result.items() if not is_correct]
    return stage.Verdict(
        not failures, f"{len(failures)} of 5 wrong: {failures}", all(control.values())
    )


if __name__ == "__main__":
    stage.run_case(check_case, 15600)
