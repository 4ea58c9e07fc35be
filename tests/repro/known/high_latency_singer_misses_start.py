"""A singer's device has, and reports, 450 ms of latency each way. cuckoo.h allows 500 ms each.

The singer sings along with whatever part of the backing track the device plays. The backend plays
the song, and seeks to 10 s after 4 s.

Right: the stem lacks at most 2 frames of the first 2 s after the play, and after the seek. Control:
100 ms each way.
"""

import numpy as np

import client_app
import fault_cluster
import stage

SEEK_FRAME_INDEX = 500


class DelayedDevice(client_app.AppDevice):
    def __init__(self, *arguments, latency_ms, **options):
        super().__init__(*arguments, **options)
        self.latency_ms = latency_ms

    def set_latency(self, _input_ms, _output_ms):
        super().set_latency(self.latency_ms, self.latency_ms)

    def _capture_block(self, _block_index):
        block_count = round(2 * self.latency_ms / stage.DEVICE_LATENCY_MS)
        if len(self.blocks) < block_count or (position := self.blocks[-block_count][1]) < 0:
            return np.zeros(stage.BLOCK_SAMPLES, np.float32)
        return self.voice.take(position + np.arange(stage.BLOCK_SAMPLES), mode="clip")


def check_latency(cluster, latency_ms):
    room, voice = cluster.create_room(), stage.make_voice(20)
    client_app.join_app(room, "ann", device_class=DelayedDevice, latency_ms=latency_ms, voice=voice)
    start_time = room.play_song()
    stage.sleep_until(start_time + 4)
    room.send_command("seek", frame_index=SEEK_FRAME_INDEX)
    stage.sleep_until(start_time + 9)
    room.send_command("stop")
    is_missing = ~stage.match_frames(room.read_stem("ann"), voice)
    counts = [int(is_missing[index:index + 100].sum()) for index in (0, SEEK_FRAME_INDEX)]
    return max(counts) <= 2, (
        f"the stem lacks {20 * counts[0]} ms after the play and {20 * counts[1]} ms after the "
        "seek; "
        f"is_complete is {room.get_take()['is_complete']}"
    )


def check_case(cluster):
    return fault_cluster.make_verdict(
        *stage.map_in_parallel(lambda latency_ms: check_latency(cluster, latency_ms), [100, 450])
    )


if __name__ == "__main__":
    stage.run_case(check_case, 21400)
