"""A stem has over 10,000 separate runs of frames, followed by 5 s of unbroken singing.

The singer's app saved only every second frame for 404 s, as when half of its packets are lost and
the resends never arrive. The take has two passes of 203 s, which keeps the script short: the
singer's app never heard of the seek that ended the first.

Right: the downloaded stem has the 5 s, and `ranges` covers `frame_count` frames. Control: another
singer in the same take with 9,000 runs.
"""

import time

import numpy as np

import stage
import wire_client

PASS_FRAME_COUNT = 10_100
RUN_COUNTS = {"control": 9_000, "singer": 10_100}
TONE_HZ = 450
TONE_S = 5


def upload_stem(member, take_number, segments, run_count):
    quiet_packet = wire_client.encode_opus(np.zeros(stage.FRAME_SAMPLES))[0]
    runs = [
        (segment, index, [quiet_packet]) for segment in segments for index in range(0, run_count, 2)
    ]
    tone_packets = wire_client.encode_opus(stage.make_tone(TONE_S, TONE_HZ))
    batches = [runs[start:start + 500] for start in range(0, len(runs), 500)]
    for batch in [*batches, [(segments[-1], PASS_FRAME_COUNT, tone_packets)]]:
        response = member.send_upload(wire_client.encode_upload(take_number, batch))
        if response.status != 200 or response.body["refused_ranges"]:
            raise stage.ApiError(f"upload of {member.user_id}: {response}")
        time.sleep(0.11)


def measure_stem(room, member):
    """Returns the count of audible frames of the tone, and of frames that `ranges` omits."""
    samples = room.read_stem(member.user_id)[PASS_FRAME_COUNT * stage.FRAME_SAMPLES:]
    amplitudes = stage.measure_amplitudes(samples, [TONE_HZ])
    stem = next(stem for stem in room.get_take()["stems"] if stem["member_id"] == member.member_id)
    unlisted_count = stem["frame_count"] - sum(run["frame_count"] for run in stem["ranges"])
    return int((amplitudes > stage.VOICE_AMPLITUDE / 2).sum()), unlisted_count


def check_case(cluster):
    room = cluster.create_room()
    members = [wire_client.HttpMember(room, user_id) for user_id in RUN_COUNTS]
    sessions = [wire_client.MixerSession(member) for member in members]
    room.play_song()
    room.send_command("seek", frame_index=0)
    time.sleep(PASS_FRAME_COUNT / stage.FRAME_RATE + TONE_S + 2)
    description = room.get_take()["description"]
    segments = [segment["sequence"] for segment in description["segments"]]
    for member in members:
        upload_stem(member, description["number"], segments, RUN_COUNTS[member.user_id])
    room.send_command("stop")
    for session in sessions:
        session.settled_sequence = wire_client.MAX_SEQUENCE
    (control_count, _), (audible_count, unlisted_count) = [measure_stem(room, m) for m in members]
    expected_count = TONE_S * stage.FRAME_RATE
    return stage.Verdict(
        audible_count >= expected_count - 2,
        f"the download has {audible_count} of the last {expected_count} saved frames, and `ranges` "
        f"omits {unlisted_count} frames (control: {control_count} of {expected_count})",
        control_count >= expected_count - 2,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 22900)
