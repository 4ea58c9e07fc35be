"""The backing file is a fragmented H.264 MP4 whose tracks begin together. Needs ffmpeg.

Trigger: the video has B-frames, and the first audio packet begins at time 0 and lasts over 24 ms:
the audio is lossless, or is copied with `-c:a copy` from MP3 at 44.1 kHz or AAC at 32 kHz.
Expected (K20, A18): the mix has the audio within 25 ms of its song position, as at f00763d.
Control: the same files without B-frames.
"""

import backing_support
import stage

MAX_OFFSET_MS = 25
VIDEO_FLAGS = (
    f"-f lavfi -i testsrc=d={backing_support.SONG_S}:s=64x64:r=25 -c:v libx264 "
    "-movflags frag_keyframe+empty_moov"
)


def check_case(cluster):
    mixer = backing_support.BackingMixer(cluster)
    cases = [
        ("aac.mp4", "-c:a copy -bsf:a aac_adtstoasc", mixer.encode_file("song.aac", "-ar 32000")),
        ("mp3.mp4", "-c:a copy", mixer.encode_file("song.mp3", "-ar 44100 -write_xing 0")),
        ("alac.mp4", "-c:a alac", None),
        ("pcm.mov", "-c:a pcm_s16le", None),
    ]

    def measure_offset_ms(b_frame_count, name, audio_flags, input_path):
        flags = f"{VIDEO_FLAGS} -bf {b_frame_count} {audio_flags}"
        path = mixer.encode_file(f"{b_frame_count}-{name}", flags, input_path)
        samples, description = mixer.mix_over(path.read_bytes())
        print(f"{path.name}: {description}")
        return round(float(mixer.measure_offset_ms(samples)), 1)

    control_ms, offsets_ms = [
        [measure_offset_ms(b_frame_count, *case) for case in cases] for b_frame_count in (0, 3)
    ]
    return stage.Verdict(
        all(abs(offset_ms) <= MAX_OFFSET_MS for offset_ms in offsets_ms),
        f"the backing tracks are late by {offsets_ms} ms (control: {control_ms})",
        all(abs(offset_ms) <= MAX_OFFSET_MS for offset_ms in control_ms),
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19100)
