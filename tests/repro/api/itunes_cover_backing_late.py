"""The backing is an M4A as iTunes writes it: no edit list, and the delay in the tag iTunSMPB.

Trigger: the file has cover art. Control: the same file without it. Needs ffmpeg.
Expected (K20, A18): a stated delay is removed, so the offset is at most 1 ms.
"""

import backing_support
import stage

MAX_OFFSET_MS = 1
TITLE_HEADER_BYTES = 24


def make_box(body):
    return (4 + len(body)).to_bytes(4, "big") + body


def check_case(cluster):
    mixer = backing_support.BackingMixer(cluster)
    # 1,088 samples of silence and FFmpeg's 1,024 make Apple's delay of 2,112 (0x840).
    stream = mixer.encode_file("song.aac", "-af aresample=44100,adelay=1088S -flags +bitexact")
    text = f" 00000000 00000840 00000100 {44100 * backing_support.SONG_S:016X}".encode()
    fields = [b"mean\0\0\0\0com.apple.iTunes", b"name\0\0\0\0iTunSMPB"]
    fields.append(b"data\0\0\0\1\0\0\0\0" + text)
    tag = make_box(b"----" + b"".join(map(make_box, fields)))
    # ffmpeg writes a title of the same size, which the tag then replaces.
    title = "x" * (len(tag) - TITLE_HEADER_BYTES)
    cover_flags = "-f lavfi -i color=s=16x16:d=0.04 -c:v mjpeg -disposition:v attached_pic"
    offsets_ms = []
    for name, flags in (("plain.m4a", ""), ("cover.m4a", cover_flags)):
        flags += f" -c:a copy -use_editlist 0 -metadata title={title}"
        content = mixer.encode_file(name, flags, stream).read_bytes()
        head, _, tail = content.partition(title.encode())
        samples, description = mixer.mix_over(head[:-TITLE_HEADER_BYTES] + tag + tail)
        print(f"{name}: {description}")
        offsets_ms.append(mixer.measure_offset_ms(samples))
    control_ms, offset_ms = offsets_ms
    return stage.Verdict(
        abs(offset_ms) <= MAX_OFFSET_MS,
        f"the backing is {offset_ms:.1f} ms late (control: {control_ms:.1f} ms)",
        abs(control_ms) <= MAX_OFFSET_MS,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 18900)
