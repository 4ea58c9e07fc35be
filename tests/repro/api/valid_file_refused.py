"""Intact backing files: AAC and FLAC behind an ID3v2 tag with a cover picture of 1.4 MB, and AIFF
that was written as a stream. Needs ffmpeg.

Right: each is mixed at its position (K20, A18). Control: a cover of 16 kB, and AIFF written to a
file.
"""

import struct

import backing_support
import stage

MAX_OFFSET_MS = 25


def make_cover_tag(mixer, side_pixels):
    source = f"nullsrc=s={side_pixels}x{side_pixels},geq=random(1)*255:128:128"
    picture = mixer.encode_file(f"{side_pixels}.png", f"-f lavfi -i {source} -frames:v 1")
    payload = b"\0image/png\0\3\0" + picture.read_bytes()
    frame = b"APIC" + struct.pack(">IH", len(payload), 0) + payload
    return b"ID3\3\0\0" + bytes(len(frame) >> shift & 127 for shift in (21, 14, 7, 0)) + frame


def check_case(cluster):
    mixer = backing_support.BackingMixer(cluster)
    bare_files = {name: mixer.encode_file(name).read_bytes() for name in ("song.aac", "song.flac")}

    def count_failures(side_pixels, is_streamed):
        tag = make_cover_tag(mixer, side_pixels)
        files = {f"{name}, tag of {len(tag)} bytes": tag + bare_files[name] for name in bare_files}
        aiff_path = mixer.encode_file(f"streamed-{is_streamed}.aiff", "-f aiff", None, is_streamed)
        files[aiff_path.name] = aiff_path.read_bytes()
        failure_count = 0
        for name, content in files.items():
            samples, description = mixer.mix_over(content)
            print(f"{name}: {description}")
            failure_count += not abs(mixer.measure_offset_ms(samples)) <= MAX_OFFSET_MS
        return failure_count

    control_count, failure_count = count_failures(200, False), count_failures(1000, True)
    figure = f"{failure_count} of 3 intact files are not mixed"
    return stage.Verdict(failure_count == 0, figure, control_count == 0)


if __name__ == "__main__":
    stage.run_case(check_case, 19400)
