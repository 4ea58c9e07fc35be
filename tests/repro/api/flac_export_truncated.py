"""`take export --stem-format flac` runs out of space 1,000 bytes before the end of the stem. A file
size limit stands for the full disk: write() fails in the same way. Needs ffmpeg.

Right: the export fails, or writes the whole stem (A13: after a success the take can be deleted).
Controls: without a limit it succeeds, and with a limit of half the stem it fails.
"""

import os
import resource
import subprocess

import numpy as np

import stage

SONG_FRAME_COUNT = 213  # 204,480 samples, so the last FLAC block of 4,096 is nearly full.
MISSING_BYTES = 1000


def export_take(cluster, take_id, max_file_bytes):
    """Returns the exit status, the stem's size and its decoded sample count."""
    output_directory = cluster.directory / f"export{max_file_bytes}"
    result = subprocess.run(
        [
            *(cluster.prefix / "bin/cuckoo", "take", "export", take_id),
            *("--output-dir", output_directory, "--stem-format", "flac", "--mix-format", "opus"),
        ],
        env={**os.environ, "CUCKOO_CONFIG": str(cluster.config_path)},
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (max_file_bytes,) * 2),
        restore_signals=False,  # SIGXFSZ stays ignored.
        capture_output=True,
    )
    stem_path = output_directory / "alto.flac"
    size = stem_path.stat().st_size if stem_path.exists() else 0
    decoding = subprocess.run(
        ["ffmpeg", "-nostdin", "-i", stem_path, "-f", "s16le", "-"], capture_output=True
    )
    sample_count = len(decoding.stdout) // 2
    print(f"limit {max_file_bytes}: exit {result.returncode}, {size} bytes, {sample_count} samples")
    return result.returncode, size, sample_count


def check_case(cluster):
    sample_count = SONG_FRAME_COUNT * stage.FRAME_SAMPLES
    voice = np.random.default_rng(1).uniform(-0.3, 0.3, sample_count)
    room = cluster.create_room()
    room.send_command("set_song", song={"frame_count": SONG_FRAME_COUNT})
    room.join_cli(
        "sing", "alto", "--input", stage.write_wav(cluster.directory / "voice.wav", voice)
    )
    room.play_song()
    room.wait_for_take()
    whole_status, whole_size, whole_count = export_take(
        cluster, room.take_id, resource.RLIM_INFINITY
    )
    half_status, _, _ = export_take(cluster, room.take_id, whole_size // 2)
    status, size, count = export_take(cluster, room.take_id, whole_size - MISSING_BYTES)
    return stage.Verdict(
        (status != 0 and size == 0) or count == whole_count,
        f"exit status {status}; the stem has {count} of {whole_count} samples",
        whole_status == 0 and half_status != 0,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19500)
