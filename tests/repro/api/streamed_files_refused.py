"""The backing file is intact, and was written to a pipe. Needs ffmpeg.

Trigger: AIFF with the placeholder sizes that `sox IN -t aiff -` writes, and RF64 from ffmpeg.
Expected (K20, A18; docs/cli.md, Audio files): a streamed file is read as far as it goes.
Control: the same files with their real sizes.
"""

import struct

import backing_support
import stage

SOX_PLACEHOLDER_BYTES = 0x7F000000


def set_sox_sizes(aiff):
    content = bytearray(aiff)
    sound_offset = content.index(b"SSND")
    struct.pack_into(">I", content, 4, sound_offset + 8 + SOX_PLACEHOLDER_BYTES)
    struct.pack_into(">I", content, content.index(b"COMM") + 10, SOX_PLACEHOLDER_BYTES // 2)
    struct.pack_into(">I", content, sound_offset + 4, 8 + SOX_PLACEHOLDER_BYTES)
    return bytes(content)


def check_case(cluster):
    mixer = backing_support.BackingMixer(cluster)
    aiff = mixer.encode_file("song.aiff").read_bytes()
    rf64_flags = "-rf64 always -f wav"
    rf64 = mixer.encode_file("song.wav", rf64_flags).read_bytes()
    streamed_rf64 = mixer.encode_file("streamed.wav", rf64_flags, is_streamed=True).read_bytes()

    def check_files(contents):
        results = [mixer.mix_over(content) for content in contents]
        return (
            all(mixer.measure_offset_ms(samples) == 0 for samples, _ in results),
            str([description for _, description in results]),
        )

    is_control_correct, _ = check_files([aiff, rf64])
    return stage.Verdict(*check_files([set_sox_sizes(aiff), streamed_rf64]), is_control_correct)


if __name__ == "__main__":
    stage.run_case(check_case, 19100)
