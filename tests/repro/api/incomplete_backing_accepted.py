"""The backing file is an incomplete download. Needs ffmpeg.

Trigger: an MP4 file whose first picture is at 1.9 s lacks its last tenth; an Ogg Vorbis file has
zeros in place of its second half, as a downloader that preallocates the file leaves it.
Expected (K21): both are refused.
Control: the MP4 file with its first picture at 0 s, and such a FLAC file, are refused.
"""

import backing_support
import stage


def check_case(cluster):
    mixer = backing_support.BackingMixer(cluster)

    def truncate_video(video_start_s):
        flags = (
            f"-itsoffset {video_start_s} -f lavfi -i testsrc=s=64x64:r=25 "
            f"-t {backing_support.SONG_S} -vsync passthrough -movflags faststart"
        )
        content = mixer.encode_file(f"video-at-{video_start_s}.mp4", flags).read_bytes()
        return content[: len(content) * 9 // 10]

    def zero_second_half(name):
        content = mixer.encode_file(name).read_bytes()
        return content[: len(content) // 2].ljust(len(content), b"\0")

    def list_outcomes(contents):
        return [mixer.mix_over(content)[1] for content in contents]

    control = list_outcomes([truncate_video(0), zero_second_half("song.flac")])
    outcomes = list_outcomes([truncate_video(1.9), zero_second_half("song.ogg")])
    return stage.Verdict(
        all(outcome.startswith("refused") for outcome in outcomes),
        f"{outcomes} (control: {control})",
        all(outcome.startswith("refused") for outcome in control),
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19100)
