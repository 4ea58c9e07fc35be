"""mkvmerge copies only the audio of an FLV video.

Expected (K20): the audio is within 25 ms of its source. Control: a full copy. Needs mkvmerge.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import stage
from mkvmerge_subtitles_shift_audio import measure_offset_ms


def main():
    decoder_path, voice = Path(sys.argv[1]).resolve() / "bin/cuckoo-decode", stage.make_voice(3)
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        stage.write_wav("voice.wav", voice)
        command = (
            "ffmpeg -nostdin -v error -i voice.wav -f lavfi -i testsrc=s=64x64:r=30:d=3 "
            "-pix_fmt yuv420p -c:v libx264 -c:a aac -ar 44100 video.flv"
        )
        subprocess.run(command.split(), check=True)
        control = measure_offset_ms(decoder_path, voice, "video.flv")
        case = measure_offset_ms(decoder_path, voice, "--no-video", "video.flv")
    label = "CONTROL FAILED" if not abs(control) <= 25 else "PASS" if abs(case) <= 25 else "FAIL"
    print(f"{label}: the audio is {case:.0f} ms late (control: {control:.0f} ms)")
    sys.exit(label != "PASS")


if __name__ == "__main__":
    main()
