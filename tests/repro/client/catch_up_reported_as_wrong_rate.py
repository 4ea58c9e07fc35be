"""An exact sound card stalls once for 0.3 s, and its buffer then drains within 5 s.

No sample is lost or added: the rate is exact before and afterwards, and so is the mean.
Right: no CUCKOO_EVENT_DEVICE_ERROR, and ENDED is CUCKOO_OK (K11, K6).
Control: the buffer drains at once.
"""

import ctypes
import itertools
import time

import client_app
import stage
import numpy as np

STALL_START_S = 6
STALL_S = 0.3


class StallingDevice(client_app.AppDevice):
    def __init__(self, *arguments, drain_s, **options):
        super().__init__(*arguments, **options)
        self.drain_s = drain_s

    def _run_sound_card(self):
        start_time = time.monotonic()
        speaker = np.zeros(stage.BLOCK_SAMPLES, np.float32)
        for block_index in itertools.count():
            offset_s = block_index * stage.BLOCK_SAMPLES / stage.SAMPLE_RATE
            if offset_s >= STALL_START_S:
                offset_s += STALL_S * max(0, 1 - (offset_s - STALL_START_S) / self.drain_s)
            microphone = self._capture_block(block_index)
            stage.sleep_until(start_time + offset_s)
            self.library.cuckoo_process_audio(
                self.client,
                microphone.ctypes.data_as(stage.FLOAT_POINTER),
                speaker.ctypes.data_as(stage.FLOAT_POINTER),
                ctypes.c_size_t(stage.BLOCK_SAMPLES),
            )


def sing_take(cluster, drain_s):
    room = cluster.create_room()
    singer = client_app.join_app(
        room, "singer", tone_hz=400, device_class=StallingDevice, drain_s=drain_s
    )
    stage.sleep_until(room.play_song() + 22)
    room.send_command("stop")
    end_result = singer.leave_room()["end_result"]
    error_count = sum(event["type"] == "DEVICE_ERROR" for event in singer.call_device("get_events"))
    return end_result[0] == "OK" and error_count == 0, f"{error_count} errors, ENDED {end_result}"


def check_case(cluster):
    control, case = stage.map_in_parallel(lambda drain_s: sing_take(cluster, drain_s), [STALL_S, 5])
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 19200)
