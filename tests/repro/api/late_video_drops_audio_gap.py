"""The backing file is a video whose audio has no packets from 0.3 to 0.7 s. Needs ffmpeg.

Trigger: the first picture is at 1 s, as when a camera starts after the microphone.
Expected (K20, A18; docs/cli.md, Audio files): the gap is silent, so the rest keeps its position.
Control: the first picture is at 0 s, or at 3 s.
"""

import backing_support
import stage

MAX_OFFSET_MS = 25
CODEC_FLAGS_BY_EXTENSION = {"webm": "-c:v libvpx -c:a libopus", "mkv": "-c:v libx264 -c:a aac"}


def check_case(cluster):
    mixer = backing_support.BackingMixer(cluster)

    def measure_offsets_ms(video_start_s):
        offsets_ms = []
        for extension, codec_flags in CODEC_FLAGS_BY_EXTENSION.items():
            flags = (
                f"-itsoffset {video_start_s} -f lavfi -i testsrc=d=9:s=64x64:r=25 {codec_flags} "
                "-af aselect='not(between(t,0.3,0.7))'"
            )
            path = mixer.encode_file(f"video-at-{video_start_s}.{extension}", flags)
            samples, description = mixer.mix_over(path.read_bytes())
            print(f"{path.name}: {description}")
            offsets_ms.append(round(float(mixer.measure_offset_ms(samples)), 1))
        return offsets_ms

    control_ms, offsets_ms = measure_offsets_ms(0) + measure_offsets_ms(3), measure_offsets_ms(1)
    return stage.Verdict(
        all(abs(offset_ms) <= MAX_OFFSET_MS for offset_ms in offsets_ms),
        f"the backing tracks are off by {offsets_ms} ms (control: {control_ms})",
        all(abs(offset_ms) <= MAX_OFFSET_MS for offset_ms in control_ms),
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19100)
