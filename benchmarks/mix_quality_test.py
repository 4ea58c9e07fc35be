"""Runs the mix quality gates on the 11 s of recorded speech in Debian's alsa-utils."""

import subprocess
import sys
import tempfile
import wave
from pathlib import Path

CLIP_DIRECTORY = Path("/usr/share/sounds/alsa")
SAMPLE_RATE = 48_000
ONSET_DELAY_SECONDS = 0.1


def concatenate_clips(voice_path: Path, onsets_path: Path) -> None:
    clip_paths = sorted(CLIP_DIRECTORY.glob("*_*.wav"))
    if not clip_paths:
        sys.exit(f"{CLIP_DIRECTORY} has no speech clips; run scripts/install-packages test")
    with wave.open(str(voice_path), "wb") as voice, onsets_path.open("w") as onsets:
        voice.setparams((1, 2, SAMPLE_RATE, 0, "NONE", ""))
        for clip_path in clip_paths:
            print(voice.tell() / SAMPLE_RATE + ONSET_DELAY_SECONDS, file=onsets)
            with wave.open(str(clip_path)) as clip:
                voice.writeframes(clip.readframes(clip.getnframes()))


def run_benchmark(benchmark_path: str) -> int:
    with tempfile.TemporaryDirectory() as directory:
        voice_path, onsets_path = Path(directory, "voice.wav"), Path(directory, "onsets.csv")
        concatenate_clips(voice_path, onsets_path)
        return subprocess.call(
            [benchmark_path, voice_path, onsets_path, "--room-sizes", "2", "4", "8"]
        )


if __name__ == "__main__":
    sys.exit(run_benchmark(sys.argv[1]))
