"""Sound cards with an exact rate of 48 kHz and blocks of 4,096 samples have uneven callbacks.

One is resampled from hardware with a period of 1,024 samples at 44.1 kHz, so each callback waits
for the next period. Three others have up to 20 ms of random jitter. No callback is missed.

Right: none raises CUCKOO_EVENT_DEVICE_ERROR in 100 s, and each session ends with CUCKOO_OK.
Control: up to 2 ms of jitter.
"""

import ctypes
import math
import random
import sys
import time

import client_app
import stage
import numpy as np

BLOCK_SAMPLES = 4096
HARDWARE_PERIOD_S = 1024 / 44100
DURATION_S = 100


class UnevenDevice(client_app.AppDevice):
    """max_jitter_s None: callbacks are at multiples of HARDWARE_PERIOD_S."""

    def __init__(self, *arguments, max_jitter_s, seed):
        super().__init__(*arguments)
        self.max_jitter_s, self.random = max_jitter_s, random.Random(seed)

    def _run_sound_card(self):
        speaker, start_time = np.zeros(BLOCK_SAMPLES, np.float32), time.monotonic()
        for block_index in range(sys.maxsize):
            offset_s = block_index * BLOCK_SAMPLES / stage.SAMPLE_RATE
            if self.max_jitter_s is None:
                offset_s = math.ceil(offset_s / HARDWARE_PERIOD_S) * HARDWARE_PERIOD_S
            else:
                offset_s += self.max_jitter_s * self.random.random()
            stage.sleep_until(start_time + offset_s)
            self.library.cuckoo_process_audio(
                self.client,
                None,
                speaker.ctypes.data_as(stage.FLOAT_POINTER),
                ctypes.c_size_t(BLOCK_SAMPLES),
            )


def run_device(cluster, max_jitter_s, seed):
    """Returns whether the session ended with CUCKOO_OK."""
    app = client_app.join_app(
        cluster.create_room(),
        "singer",
        device_class=UnevenDevice,
        max_jitter_s=max_jitter_s,
        seed=seed,
    )
    start_time = time.monotonic()
    time.sleep(DURATION_S)
    end_result = app.leave_room()["end_result"]
    error_times_s = [
        round(event["time"] - start_time)
        for event in app.call_device("get_events")
        if event["type"] == "DEVICE_ERROR"
    ]
    print(f"max_jitter_s {max_jitter_s}: DEVICE_ERROR at {error_times_s} s, ENDED {end_result}")
    return end_result == ("OK", "")


def check_case(cluster):
    is_control_correct, *are_correct = stage.map_in_parallel(
        lambda case: run_device(cluster, *case),
        [(0.002, 0), (None, 0), (0.02, 1), (0.02, 2), (0.02, 3)],
    )
    return stage.Verdict(
        all(are_correct),
        f"{are_correct.count(False)} of {len(are_correct)} exact cards ended with an error",
        is_control_correct,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19400)
