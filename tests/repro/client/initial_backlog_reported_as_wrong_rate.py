"""An exact sound card has a backlog at its first callback, or builds one slowly. It drains in 5 s.

Expected (K11, K6): no CUCKOO_EVENT_DEVICE_ERROR, and ENDED is CUCKOO_OK.
Control: the backlog comes from one stall after 6 s.
"""

import ctypes
import itertools
import time

import client_app
import stage
import numpy as np

# By name: times in seconds, and how late the callbacks are at those times.
DELAY_CURVES = {
    "control": ([6, 6.005, 11], [0, 0.3, 0]),
    "late first callback": ([0, 5], [0.3, 0]),
    "gradual backlog": ([6, 11, 16], [0, 0.125, 0]),
}


class StallingDevice(client_app.AppDevice):
    def __init__(self, *arguments, curve_name, **options):
        super().__init__(*arguments, **options)
        self.curve = DELAY_CURVES[curve_name]

    def _run_sound_card(self):
        start_time = time.monotonic()
        speaker = np.zeros(stage.BLOCK_SAMPLES, np.float32)
        for block_index in itertools.count():
            offset_s = block_index * stage.BLOCK_SAMPLES / stage.SAMPLE_RATE
            offset_s += np.interp(offset_s, *self.curve)
            microphone = self._capture_block(block_index)
            stage.sleep_until(start_time + offset_s)
            self.library.cuckoo_process_audio(
                self.client,
                microphone.ctypes.data_as(stage.FLOAT_POINTER),
                speaker.ctypes.data_as(stage.FLOAT_POINTER),
                ctypes.c_size_t(stage.BLOCK_SAMPLES),
            )


def sing_take(cluster, curve_name):
    room = cluster.create_room()
    singer = client_app.join_app(
        room, "singer", tone_hz=400, device_class=StallingDevice, curve_name=curve_name
    )
    stage.sleep_until(room.play_song() + 22)
    room.send_command("stop")
    end_result = singer.leave_room()["end_result"]
    error_count = sum(event["type"] == "DEVICE_ERROR" for event in singer.call_device("get_events"))
    return end_result[0] == "OK" and error_count == 0, f"{error_count} errors, ENDED {end_result}"


def check_case(cluster):
    results = stage.map_in_parallel(lambda name: sing_take(cluster, name), list(DELAY_CURVES))
    figure = "; ".join(f"{name}: {result[1]}" for name, result in zip(DELAY_CURVES, results))
    return stage.Verdict(all(result[0] for result in results[1:]), figure, results[0][0])


if __name__ == "__main__":
    stage.run_case(check_case, 19200)
