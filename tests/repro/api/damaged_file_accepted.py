"""Backing files are truncated to 60% of the length in their header, or have 4,096 bytes in the
middle replaced by zeros, which destroys the container's structure there. Needs ffmpeg.

Right: each is refused (K21). Control: the intact files are accepted, and MP3, FLAC and MP4 files
with the same damage are refused.
"""

import backing_support
import stage

VIDEO_FLAGS = f"-f lavfi -i color=s=64x64:r=10:d={backing_support.SONG_S}"
FRAGMENT_FLAGS = "-movflags frag_keyframe+empty_moov -frag_duration 1000000"
DAMAGED_BYTES = 4096


def truncate_content(content):
    return content[: len(content) * 6 // 10]


def zero_block(content, offset=None):
    offset = offset or len(content) // 2
    return content[:offset] + bytes(DAMAGED_BYTES) + content[offset + DAMAGED_BYTES:]


def zero_fragment_header(content):
    return zero_block(content, content.index(b"moof", len(content) // 2) - 100)


CONTROLS = [
    ("zeroed.mp3", "", zero_block),
    ("zeroed.flac", "", zero_block),
    ("truncated-audio.webm", "", truncate_content),
    ("truncated-video.mp4", f"{VIDEO_FLAGS} -movflags +faststart", truncate_content),
]
CASES = [
    ("truncated-video.webm", f"{VIDEO_FLAGS} -c:v libvpx", truncate_content),
    ("truncated-ima4.caf", "-c:a adpcm_ima_qt", truncate_content),
    ("zeroed.webm", "", zero_block),
    ("zeroed.wma", "", zero_block),
    ("zeroed-fragment.mp4", FRAGMENT_FLAGS, zero_fragment_header),
]


def check_case(cluster):
    mixer = backing_support.BackingMixer(cluster)
    refused_intact_names = []

    def is_damage_accepted(name, flags, damage_content):
        content = mixer.encode_file(name, flags).read_bytes()
        if mixer.mix_over(content)[0] is None:
            refused_intact_names.append(name)
        samples, description = mixer.mix_over(damage_content(content))
        print(f"{name}: {description}")
        return samples is not None

    control_count = sum(is_damage_accepted(*control) for control in CONTROLS)
    accepted_count = sum(is_damage_accepted(*case) for case in CASES)
    return stage.Verdict(
        accepted_count == 0,
        f"{accepted_count} of {len(CASES)} damaged files are mixed with status 200",
        control_count == 0 and not refused_intact_names,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19300)
