"""Two singers are offline through a whole take, and come back after the room has closed.

One is `cuckoo sing`. The other is a libcuckoo client without a spool, which is destroyed as soon
as it has CUCKOO_EVENT_ENDED, as the guide says.

Right: both declare the take before they end with success, so it is complete.
Control: `cuckoo upload` follows `sing`, and the client is destroyed 3 s after the event.
"""

import time

import client_app
import stage


def is_room_deleted(room):
    try:
        room.get_state()
    except stage.ApiError as error:
        return "status 404" in str(error)
    return False


def miss_take(cluster, is_control):
    room, link = cluster.create_room(), stage.Link()
    spool_option = ["--spool-dir", cluster.directory / f"phone-{is_control}"]
    client_app.join_app(room, "friend", role="listener")
    app = client_app.join_app(room, "app", link=link)
    command = room.join_cli(
        "sing", "cli", "--input", cluster.directory / "voice.wav", *spool_option, link=link
    )
    time.sleep(2)
    link.is_offline = True
    stage.sleep_until(room.play_song() + 2)
    room.send_command("close")
    stage.wait_until(lambda: is_room_deleted(room), 60, "the deletion of the room")
    link.is_offline = False
    end_result = stage.poll_until(lambda: app.get_status()["end_result"], 30, 0.005)
    time.sleep(3 if is_control else 0)
    app.call_device("destroy_client")
    outcome = command.wait(30), command.log_path.read_text().splitlines()[-1]
    if is_control:
        cluster.run_cli("upload", *spool_option)
    is_complete = client_app.wait_for_completeness(room)
    participants = room.get_take()["description"]["participants"]
    incomplete_ids = [entry["user_id"] for entry in participants if not entry["is_complete"]]
    return is_complete, f"ENDED {end_result}; sing {outcome}; incomplete stems: {incomplete_ids}"


def check_case(cluster):
    stage.write_wav(cluster.directory / "voice.wav", stage.make_voice(5))
    control, case = stage.map_in_parallel(
        lambda is_control: miss_take(cluster, is_control), [True, False]
    )
    print(f"control: {control[1]}")
    return stage.Verdict(*case, control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 21800, uses_proxy=True)
