"""The backing is an H.264 video that ffmpeg has copied to MP4 without negative timestamps.

The copy's edit list rounds the reorder delay to milliseconds, which is exact only at some rates.
Expected (K20, A18): the audio is within 25 ms of its position. Control: 25 frames a second.
"""

import backing_support
import stage

MAX_OFFSET_MS = 25


def measure_max_offset_ms(mixer, frame_rate):
    video_flags = (
        f"-f lavfi -i testsrc=s=64x64:r={frame_rate}:d={backing_support.SONG_S} "
        "-pix_fmt yuv420p -c:v libx264 -preset veryfast -c:a aac"
    )
    video = mixer.encode_file(f"video-{frame_rate}.mp4", video_flags)
    fragmented = mixer.encode_file(
        f"fragmented-{frame_rate}.mp4", "-c copy -movflags frag_keyframe+empty_moov", video
    )
    offsets_ms = []
    for path in (
        mixer.encode_file(f"zero-{frame_rate}.mp4", "-c copy -avoid_negative_ts make_zero", video),
        mixer.encode_file(f"copy-{frame_rate}.mp4", "-c copy", fragmented),
    ):
        samples, description = mixer.mix_over(path.read_bytes())
        print(f"{path.name}: {description}")
        offsets_ms.append(abs(mixer.measure_offset_ms(samples)))
    return max(offsets_ms)


def check_case(cluster):
    mixer = backing_support.BackingMixer(cluster)
    control_offset_ms = measure_max_offset_ms(mixer, 25)
    offset_ms = max(measure_max_offset_ms(mixer, frame_rate) for frame_rate in (15, 24, 30))
    return stage.Verdict(
        offset_ms <= MAX_OFFSET_MS,
        f"the backing is up to {offset_ms:.0f} ms off (control: {control_offset_ms:.0f} ms)",
        control_offset_ms <= MAX_OFFSET_MS,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 18900)
