"""The backing file is WMA, from ffmpeg's encoder, at 44.1 and 48 kHz. Needs ffmpeg.

Right: the mix has it within 25 ms of its song position (K20). Control: the same audio as MP3 and
M4A.
"""

import backing_support
import stage

MAX_OFFSET_MS = 25


def check_case(cluster):
    mixer = backing_support.BackingMixer(cluster)

    def measure_offset_ms(name, flags):
        samples, description = mixer.mix_over(mixer.encode_file(name, flags).read_bytes())
        print(f"{name}: {description}")
        return mixer.measure_offset_ms(samples)

    control_ms = [measure_offset_ms(name, "-ar 44100") for name in ("control.mp3", "control.m4a")]
    offsets_ms = [measure_offset_ms(f"{rate}.wma", f"-ar {rate}") for rate in (44100, 48000)]
    return stage.Verdict(
        all(abs(offset_ms) <= MAX_OFFSET_MS for offset_ms in offsets_ms),
        "the WMA files are off by {:.1f} and {:.1f} ms".format(*offsets_ms),
        all(abs(offset_ms) <= MAX_OFFSET_MS for offset_ms in control_ms),
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19100)
