"""A sound card is 3,000 ppm fast, twice what steering can follow. It has blocks of 10 ms.

Trigger: a 10 ms system timer delivers the blocks that are due, as in timer-scheduled audio servers.
So every 3.3 s one timer expiry has two callbacks. No callback is missed.
Expected (K11): CUCKOO_EVENT_DEVICE_ERROR within 60 s, and ENDED with that error in place of OK.
Control: the same card with even callbacks.
"""

import ctypes
import math
import sys
import time

import client_app
import stage
import numpy as np

BLOCK_SAMPLES = 480
TIMER_PERIOD_S = 0.01
CARD_RATE_HZ = stage.SAMPLE_RATE * (1 + 3000e-6)
DURATION_S = 60


class FastDevice(client_app.AppDevice):
    def __init__(self, *arguments, waits_for_period):
        super().__init__(*arguments)
        self.waits_for_period = waits_for_period
        self.position_errors_ms = []

    def _run_sound_card(self):
        speaker, start_time = np.zeros(BLOCK_SAMPLES, np.float32), time.monotonic()
        for block_index in range(sys.maxsize):
            sample_offset_s = callback_offset_s = block_index * BLOCK_SAMPLES / CARD_RATE_HZ
            if self.waits_for_period:
                period_count = math.ceil(sample_offset_s / TIMER_PERIOD_S)
                callback_offset_s = period_count * TIMER_PERIOD_S
            stage.sleep_until(start_time + callback_offset_s)
            self.library.cuckoo_process_audio(
                self.client,
                None,
                speaker.ctypes.data_as(stage.FLOAT_POINTER),
                ctypes.c_size_t(BLOCK_SAMPLES),
            )
            position = self.library.cuckoo_get_backing_position(self.client)
            if position >= 0:
                error_s = position / stage.SAMPLE_RATE - sample_offset_s
                self.position_errors_ms.append(1000 * error_s)

    def get_position_spread_ms(self):
        """Returns how far the backing track has moved against real time."""
        return max(self.position_errors_ms) - min(self.position_errors_ms)


def run_device(cluster, waits_for_period):
    """Returns whether the wrong rate was reported, and a description."""
    room = cluster.create_room()
    app = client_app.join_app(
        room, "singer", device_class=FastDevice, waits_for_period=waits_for_period
    )
    start_time = room.play_song()
    time.sleep(DURATION_S)
    spread_ms = app.call_device("get_position_spread_ms")
    room.send_command("stop")
    link = room.find_participant("singer").get("link")
    end_result = app.leave_room()["end_result"][0]
    error_times_s = [
        round(event["time"] - start_time)
        for event in app.call_device("get_events")
        if event["type"] == "DEVICE_ERROR"
    ]
    holes = room.get_take()["stems"][0]["holes"]
    print(f"waits_for_period={waits_for_period}: {len(holes)} holes, link {link}")
    return bool(error_times_s) and end_result != "OK", (
        f"DEVICE_ERROR at {error_times_s} s, ENDED {end_result}, track off by {spread_ms:.0f} ms"
    )


def check_case(cluster):
    control, *cases = stage.map_in_parallel(
        lambda flag: run_device(cluster, flag), [False, True, True]
    )
    figure = f"{'; '.join(text for _, text in cases)} (control: {control[1]})"
    return stage.Verdict(all(is_reported for is_reported, _ in cases), figure, control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 19400)
