"""mkvmerge copies an FLV video, and adds lyrics as subtitles that begin at 0.

Expected (K20): the audio is within 25 ms of its source. Control: no subtitles. Needs mkvmerge.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import stage
import numpy as np


def measure_offset_ms(decoder_path, voice, *input_paths):
    subprocess.run(["mkvmerge", "-q", "-o", "copy.mkv", *input_paths], check=True)
    with open("copy.mkv") as file:
        samples = np.frombuffer(subprocess.check_output([decoder_path], stdin=file), "<f4")
    return (stage.find_excerpt(samples, voice[48000:96000]) - 48000) / 48


def main():
    decoder_path, voice = Path(sys.argv[1]).resolve() / "bin/cuckoo-decode", stage.make_voice(3)
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        stage.write_wav("voice.wav", voice)
        Path("lyrics.srt").write_text("1\n00:00:00,000 --> 00:00:01,000\nla\n")
        command = (
            "ffmpeg -nostdin -v error -i voice.wav -f lavfi -i testsrc=s=64x64:r=30:d=3 "
            "-pix_fmt yuv420p -c:v libx264 -c:a aac -ar 44100 video.flv"
        )
        subprocess.run(command.split(), check=True)
        control = measure_offset_ms(decoder_path, voice, "video.flv")
        case = measure_offset_ms(decoder_path, voice, "video.flv", "lyrics.srt")
    label = "CONTROL FAILED" if not abs(control) <= 25 else "PASS" if abs(case) <= 25 else "FAIL"
    print(f"{label}: the audio is {case:.0f} ms late (control: {control:.0f} ms)")
    sys.exit(label != "PASS")


if __name__ == "__main__":
    main()
