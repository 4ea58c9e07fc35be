"""The backing file is an H.264 video whose audio and picture begin together. Needs ffmpeg.

Trigger: the video has B-frames, and the file has no edit list (fragmented or DASH MP4, or Matroska
with non-negative timestamps), so the muxer shifts both tracks by two video frames.
Expected (K20, A18): the mix has the audio within 25 ms of its song position, as at f00763d.
Control: the same files without B-frames.
"""

import backing_support
import stage

MAX_OFFSET_MS = 25
VIDEO_FLAGS = f"-f lavfi -i testsrc=d={backing_support.SONG_S}:s=64x64:r=25 -c:v libx264 -c:a aac"
FLAGS_BY_NAME = {
    "fragmented.mp4": "-movflags frag_keyframe+empty_moov",
    "no-edit-list.mp4": "-use_editlist 0",
    "make-zero.mp4": "-avoid_negative_ts make_zero",
    "make-zero.mkv": "-avoid_negative_ts make_zero",
}


def check_case(cluster):
    mixer = backing_support.BackingMixer(cluster)

    def measure_offset_ms(name, b_frame_count):
        flags = f"{VIDEO_FLAGS} -bf {b_frame_count} {FLAGS_BY_NAME[name]}"
        path = mixer.encode_file(f"{b_frame_count}-{name}", flags)
        samples, description = mixer.mix_over(path.read_bytes())
        print(f"{path.name}: {description}")
        return round(float(mixer.measure_offset_ms(samples)), 1)

    control_ms, offsets_ms = [
        [measure_offset_ms(name, b_frame_count) for name in FLAGS_BY_NAME]
        for b_frame_count in (0, 3)
    ]
    return stage.Verdict(
        all(abs(offset_ms) <= MAX_OFFSET_MS for offset_ms in offsets_ms),
        f"the backing tracks are late by {offsets_ms} ms (control: {control_ms})",
        all(abs(offset_ms) <= MAX_OFFSET_MS for offset_ms in control_ms),
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19100)
