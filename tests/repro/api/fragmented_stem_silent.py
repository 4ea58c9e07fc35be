"""A stem has more than 10,000 runs of frames: every other frame is saved for 402 s, and then every
frame for 10 s. All uploads get 200. The script takes about 7.5 minutes, as the song plays in real
time.

Right: the last 10 s are in the rendered stem (B3, A9). Control: a singer in the same take with
9,900 runs.
"""

import time

import stage
import upload_singer

TONE_HZ = 440
FRAGMENTED_FRAME_COUNT = 20_100
TAIL_FRAME_COUNT = 500


def check_case(cluster):
    frame_count = FRAGMENTED_FRAME_COUNT + TAIL_FRAME_COUNT
    packets = upload_singer.encode_opus(stage.make_tone(frame_count / stage.FRAME_RATE, TONE_HZ))
    room = cluster.create_room()
    room.send_command("set_song", song={"id": "song", "frame_count": frame_count})
    singers = [upload_singer.UploadSinger(room, user_id) for user_id in ("control", "case")]
    take_number = room.send_command("play")["sequence"]
    room.take_id = f"{room.id}-{take_number}"
    time.sleep(frame_count / stage.FRAME_RATE)
    for singer, run_count in zip(singers, (9_900, FRAGMENTED_FRAME_COUNT // 2)):
        indexes = [*range(0, 2 * run_count, 2), *range(FRAGMENTED_FRAME_COUNT, frame_count)]
        singer.upload_frames(
            take_number, [(take_number, index, packets[index]) for index in indexes]
        )
        singer.saved_count = len(indexes)

    def are_all_frames_stored():
        counts = [stem["frame_count"] for stem in room.wait_for_take()["stems"]]
        return counts == [singer.saved_count for singer in singers]

    stage.wait_until(are_all_frames_stored, 60, "a revision with every uploaded frame")
    audible_counts = []
    for singer in singers:
        amplitudes = stage.measure_amplitudes(room.read_stem(singer.user_id), [TONE_HZ])
        audible_counts.append(
            (amplitudes[FRAGMENTED_FRAME_COUNT:] > stage.VOICE_AMPLITUDE / 2).sum()
        )
    template = "{} of the last {} saved frames are in the rendered stem"
    print("control:", template.format(audible_counts[0], TAIL_FRAME_COUNT))
    return stage.Verdict(
        audible_counts[1] >= TAIL_FRAME_COUNT - 1,
        template.format(audible_counts[1], TAIL_FRAME_COUNT),
        audible_counts[0] >= TAIL_FRAME_COUNT - 1,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 18300)
