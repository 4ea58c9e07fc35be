"""A WebM file has correct timestamps, but no packets for 100 ms in every 2 s, as after short mutes
or dropouts in a browser's recorder. One copy is streamed and one states its length. Needs ffmpeg.

Right: both are accepted, and the audio after the gaps is within 25 ms of its position (K20, A11).
Control: gaps of 200 ms.
"""

import backing_support
import stage

MAX_OFFSET_MS = 25


def check_case(cluster):
    mixer = backing_support.BackingMixer(cluster)
    whole_path = mixer.encode_file("whole.webm", "-c:a libopus")

    def measure_offset_ms(gap_ms, is_streamed):
        name = f"gaps-{gap_ms}-{'streamed' if is_streamed else 'with-length'}.webm"
        flags = rf"-c copy -bsf:a noise=drop=between(mod(n\,100)\,70\,{69 + gap_ms // 20}) -f webm"
        path = mixer.encode_file(name, flags + " -live 1" * is_streamed, whole_path, is_streamed)
        samples, description = mixer.mix_over(path.read_bytes())
        print(f"{name}: {description}")
        return mixer.measure_offset_ms(samples)

    control_ms = [measure_offset_ms(200, is_streamed) for is_streamed in (True, False)]
    offsets_ms = [measure_offset_ms(100, is_streamed) for is_streamed in (True, False)]
    return stage.Verdict(
        all(abs(offset_ms) <= MAX_OFFSET_MS for offset_ms in offsets_ms),
        "offset at 11 s (nan: refused): {:.0f} ms streamed, {:.0f} ms with a length".format(
            *offsets_ms
        ),
        all(abs(offset_ms) <= MAX_OFFSET_MS for offset_ms in control_ms),
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19200)
