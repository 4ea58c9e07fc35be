"""A singer holds a tone, and the room or the app mutes and unmutes them or changes their gain.

The figure is the largest change within 2 ms of the tone's envelope in what the friend hears, as a
percentage of its amplitude. A discontinuity can exceed 100%. Each change is repeated, and the
median counts, so that a late packet has no effect.

Right: the level follows a ramp, so that the figure is at most 50% in both directions. A linear ramp
of 5 ms gives 40%. Control: the singer's own signal follows a ramp of 10 ms.
"""

import time

import numpy as np

import stage

TONE_HZ = 443  # Its phase differs from frame to frame.
STEP_SAMPLES = 96
MARGIN_SAMPLES = 3 * stage.FRAME_SAMPLES
MAX_STEP_PERCENT = 50
REPEAT_COUNT = 9
INTERVAL_S = 1.0
CHANGES = {
    "control": lambda room, singer, is_low: singer.call_device(
        "ramp_tone_gain", 0 if is_low else 1
    ),
    "set_muted": lambda room, singer, is_low: room.send_command(
        "set_muted", user_id="singer", flag=is_low
    ),
    "set_gain": lambda room, singer, is_low: room.send_command(
        "set_gain", user_id="singer", gain_db=-20 if is_low else 0
    ),
    "cuckoo_set_muted": lambda room, singer, is_low: singer.call_device("set_muted", is_low),
}


def measure_step_percent(samples, is_falling):
    """Returns the largest step around the change of level, or infinity without a change."""
    quadrature = (samples[8:] - samples[:-8]) / (
        2 * np.sin(8 * np.pi * TONE_HZ / stage.SAMPLE_RATE)
    )
    envelope = np.hypot(samples[4:-4], quadrature) / stage.VOICE_AMPLITUDE
    change_index = np.cumsum(envelope - 0.5 if is_falling else 0.5 - envelope).argmax()
    if change_index in (0, len(envelope) - 1):
        return np.inf
    envelope = envelope[max(0, change_index - MARGIN_SAMPLES):change_index + MARGIN_SAMPLES]
    return 100 * np.abs(envelope[STEP_SAMPLES:] - envelope[:-STEP_SAMPLES]).max()


def apply_changes(cluster, change_name):
    """Returns the median step when the level falls, and when it rises."""
    room = cluster.create_room()
    singer = room.join_phone("singer", tone_hz=TONE_HZ)
    friend = room.join_phone("friend")
    stage.sleep_until(room.play_song() + 3)
    change_times = []
    for index in range(2 * REPEAT_COUNT):
        change_times.append(time.monotonic())
        CHANGES[change_name](room, singer, index % 2 == 0)
        stage.sleep_until(change_times[-1] + INTERVAL_S)

    recording = friend.get_recording()
    steps_percent = [
        measure_step_percent(recording.get_output(start, start + INTERVAL_S), index % 2 == 0)
        for index, start in enumerate(change_times)
    ]
    return np.median(steps_percent[0::2]), np.median(steps_percent[1::2])


def check_case(cluster):
    results = stage.map_in_parallel(lambda name: apply_changes(cluster, name), list(CHANGES))
    is_control_correct, *are_correct = [max(steps) <= MAX_STEP_PERCENT for steps in results]
    figure = ", ".join(
        f"{name} {falling:.0f}/{rising:.0f}%" for name, (falling, rising) in zip(CHANGES, results)
    )
    figure = f"change within 2 ms, falling/rising: {figure} (limit {MAX_STEP_PERCENT}%)"
    return stage.Verdict(all(are_correct), figure, is_control_correct)


if __name__ == "__main__":
    stage.run_case(check_case, 10900)
