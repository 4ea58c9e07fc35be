"""mkvmerge copies FFmpeg's AAC-LC at 22,050 Hz from an ADTS file.

Expected (K20): the audio is within 25 ms of its source. Control: the same at 44,100 Hz.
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
    offsets_ms = {}
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        stage.write_wav("voice.wav", voice)
        for rate_hz in (8000, 16000, 22050, 24000, 44100):
            command = f"ffmpeg -nostdin -y -v error -i voice.wav -ar {rate_hz} voice.aac"
            subprocess.run(command.split(), check=True)
            offsets_ms[rate_hz] = round(measure_offset_ms(decoder_path, voice, "voice.aac"), 1)
    case, control = offsets_ms[22050], offsets_ms[44100]
    label = "CONTROL FAILED" if not abs(control) <= 25 else "PASS" if abs(case) <= 25 else "FAIL"
    print(f"{label}: offsets in ms by sample rate: {offsets_ms}")
    sys.exit(label != "PASS")


if __name__ == "__main__":
    main()
