"""A device with blocks of 4,096 samples runs 1,000 ppm slow, and its callbacks have up to 5 ms of
jitter.

Right: each of 3 such devices raises CUCKOO_EVENT_DEVICE_ERROR within 30 s (the guide says 10 s).
Control: the same rate and jitter with blocks of 240 samples.
"""

import ctypes
import random
import sys
import time

import client_app
import stage
import numpy as np

CARD_RATE_HZ = stage.SAMPLE_RATE * (1 - 1000e-6)
MAX_JITTER_S = 0.005
DEVICE_COUNT = 3
LIMIT_S = 30


class JitteryDevice(client_app.AppDevice):
    def __init__(self, *arguments, block_samples, seed):
        super().__init__(*arguments)
        self.block_samples, self.random = block_samples, random.Random(seed)

    def _run_sound_card(self):
        speaker, start_time = np.zeros(self.block_samples, np.float32), time.monotonic()
        for block_index in range(sys.maxsize):
            due_time = start_time + block_index * self.block_samples / CARD_RATE_HZ
            stage.sleep_until(due_time + MAX_JITTER_S * self.random.random())
            self.library.cuckoo_process_audio(
                self.client,
                None,
                speaker.ctypes.data_as(stage.FLOAT_POINTER),
                ctypes.c_size_t(self.block_samples),
            )


def count_device_errors(cluster, block_samples):
    room = cluster.create_room()
    apps = [
        client_app.join_app(
            room,
            f"singer-{seed}",
            device_class=JitteryDevice,
            block_samples=block_samples,
            seed=seed,
        )
        for seed in range(DEVICE_COUNT)
    ]
    time.sleep(LIMIT_S)
    return sum(
        any(event["type"] == "DEVICE_ERROR" for event in app.call_device("get_events"))
        for app in apps
    )


def check_case(cluster):
    control_count, error_count = stage.map_in_parallel(
        lambda block_samples: count_device_errors(cluster, block_samples), [240, 4096]
    )
    print(f"control: {control_count} of {DEVICE_COUNT} devices raised the error")
    return stage.Verdict(
        error_count == DEVICE_COUNT,
        f"{error_count} of {DEVICE_COUNT} devices raised the error within {LIMIT_S} s",
        control_count == DEVICE_COUNT,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 17200)
