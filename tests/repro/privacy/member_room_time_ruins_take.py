"""All three mixers of a room restart during a song of 20 s.

The first member to rejoin is a listener whose app reports a room_time_ns of 100 days.

Right: the take finishes, and its downloaded stem has what the singer had saved before the crash.
The listener's join may be refused. Control: the listener reports a room_time_ns of 0.
"""

import os
import signal
import time

import stage
import wire_client

TONE_HZ = 450
SUNG_S = 4
FALSE_ROOM_TIME_NS = 100 * 86_400 * 10**9


def restart_mixers(cluster):
    mixers = [node for node in cluster.list_nodes() if node["role"] == "mixer"]
    for mixer in mixers:
        os.kill(mixer["pid"], signal.SIGKILL)
    time.sleep(0.5)
    for mixer in mixers:
        cluster.start_cli("mixer", "--config", cluster.data_directory / mixer["id"] / "node.toml")


def check_download(room):
    """Returns whether the singer's stem begins with the tone, and a summary."""
    take, member_id = room.wait_for_take(90), room.find_participant("singer")["member_id"]
    summary = f"the take is {take['frame_count'] / stage.FRAME_RATE:.0f} s long"
    path = f"/v1/takes/{room.take_id}/stems/{member_id}"
    status = wire_client.call_backend(room.cluster, "HEAD", path).status
    if status != 200:
        return (
            False,
            f"{summary}; its download gets {wire_client.call_backend(room.cluster, 'GET', path)}",
        )
    if take["frame_count"] > 600 * stage.FRAME_RATE:
        return False, summary
    amplitudes = stage.measure_amplitudes(room.read_stem("singer"), [TONE_HZ])
    audible_count = (amplitudes > stage.VOICE_AMPLITUDE / 2).sum()
    return (
        audible_count >= (SUNG_S - 1) * stage.FRAME_RATE,
        f"{summary}, with {audible_count} sung frames",
    )


def run_scenario(cluster, room_time_ns):
    room = cluster.create_room()
    singer = room.join_phone("singer", tone_hz=TONE_HZ)
    listener = wire_client.HttpMember(room, "listener", "listener")
    room.send_command("set_song", song={"id": "song", "frame_count": 20 * stage.FRAME_RATE})
    room.play_song()
    time.sleep(SUNG_S)
    cluster.pause_process(singer.process.pid)  # The listener rejoins first.
    restart_mixers(cluster)
    stage.poll_until(
        lambda: listener.send_join(is_resumption=True, room_time_ns=room_time_ns).status
        in (200, 400),
        30,
    )
    cluster.resume_process(singer.process.pid)
    listener.send_command("leave")
    result = check_download(room)
    singer.process.kill()
    return result


def check_case(cluster):
    is_control_correct, control_summary = run_scenario(cluster, 0)
    is_correct, summary = run_scenario(cluster, FALSE_ROOM_TIME_NS)
    return stage.Verdict(is_correct, f"{summary} (control: {control_summary})", is_control_correct)


if __name__ == "__main__":
    stage.run_case(check_case, 22200)
