"""A guest uploads frames for the next 9 s of the song, and is then muted or removed.

Right: the finished take has no frame of the guest from more than 1.5 s after the mute or the
removal. The upload may be accepted or refused. Control: the same upload just after the command.
"""

import time

import stage
import wire_client

FRAME_COUNT = 450
GRACE_FRAMES = 75
COMMANDS = {"mute": {"kind": "set_muted", "flag": True}, "removal": {"kind": "remove"}}


def count_late_frames(cluster, command, is_upload_first):
    room = cluster.create_room()
    guest = wire_client.HttpMember(room, "guest")
    sessions = [
        wire_client.MixerSession(m) for m in (guest, wire_client.HttpMember(room, "friend"))
    ]
    room.play_song()
    time.sleep(1)
    segment = room.get_take()["description"]["segments"][0]
    packets = wire_client.encode_opus(stage.make_voice(FRAME_COUNT / stage.FRAME_RATE))
    run = segment["sequence"], room.get_state()["frame_index"], packets
    upload = wire_client.encode_upload(segment["take_number"], [run])
    if is_upload_first:
        guest.send_upload(upload)
    event = room.send_command(user_id="guest", **command)
    if not is_upload_first:
        guest.send_upload(upload)
    time.sleep(10)
    room.send_command("stop")
    for session in sessions:
        session.settled_sequence = wire_client.MAX_SEQUENCE
    end_index = event["tick"] - segment["start_tick"] + GRACE_FRAMES
    return sum(index >= end_index for index in room.list_stored_frames("guest"))


def check_case(cluster):
    scenarios = [(name, is_first) for is_first in (False, True) for name in COMMANDS]
    counts = stage.map_in_parallel(
        lambda scenario: count_late_frames(cluster, COMMANDS[scenario[0]], scenario[1]), scenarios
    )
    control_counts, case_counts = dict(zip(COMMANDS, counts[:2])), dict(zip(COMMANDS, counts[2:]))
    return stage.Verdict(
        not any(case_counts.values()),
        f"frames from over 1.5 s after the command: {case_counts} (control: {control_counts})",
        not any(control_counts.values()),
    )


if __name__ == "__main__":
    stage.run_case(check_case, 22400)
