"""`cuckoo sing` on a link with 85 ms of delay each way, 15 ms of jitter and 10% of loss.

Expected (L3): a listener misses at most 3% of the frames. Control: 1% of loss.
"""

import time

import stage
import numpy as np

MEASURED_S = 40
LOSS_PERCENTS = [1, 5, 5, 10, 10]


def measure_missing_percent(cluster, voice, voice_path, loss_percent):
    room = cluster.create_room()
    output_path = cluster.directory / f"{room.id}.wav"
    flags = ["--delay-ms", 85, "--jitter-ms", 15, "--loss-percent", loss_percent]
    flags += ["--spool-dir", cluster.directory / "spool"]
    room.join_cli("sing", "singer", "--input", voice_path, *flags)
    listener = room.join_cli("listen", "friend", "--output", output_path)
    room.play_song()
    time.sleep(MEASURED_S + 1)
    room.send_command("stop")
    listener.wait(60)
    matches = stage.match_frames(
        stage.read_wav(output_path), voice[:MEASURED_S * stage.SAMPLE_RATE]
    )
    return round(100 * float(1 - matches.mean()), 1)


def check_case(cluster):
    voice = stage.make_voice(MEASURED_S + 10)
    voice += 0.02 * np.random.default_rng(1).standard_normal(len(voice))
    voice_path = stage.write_wav(cluster.directory / "voice.wav", voice)
    percents = stage.map_in_parallel(
        lambda loss: measure_missing_percent(cluster, voice, voice_path, loss), LOSS_PERCENTS
    )
    figure = f"(% lost, % missing from the mix): {list(zip(LOSS_PERCENTS, percents))}"
    return stage.Verdict(np.mean(percents[-2:]) <= 3, figure, percents[0] <= 3)


if __name__ == "__main__":
    stage.run_case(check_case, 16000)
