"""An offline singer's app toggles cuckoo_set_muted, as a noise gate does, and is then killed.

Expected (K1, K2): the spool holds about 4 hours, so the kill loses at most a second. To save time,
the gate is fast, and another client's file leaves FREE_BYTES. Control: the same without the gate.
"""

import os
import threading
import time

import client_app
import stage

SINGER_COUNT = int(os.environ.get("SINGER_COUNT", 1))
OFFLINE_S = int(os.environ.get("OFFLINE_S", 120))
FREE_BYTES = 1_600_000
GATE_PERIOD_S = float(os.environ.get("GATE_PERIOD_S", 0.08))


class GatedDevice(client_app.AppDevice):
    def start_gate(self):
        threading.Thread(target=self._run_gate, daemon=True).start()

    def _run_gate(self):
        while True:
            for is_muted in (True, False):
                self.set_muted(is_muted)
                time.sleep(GATE_PERIOD_S / 2)


def measure_loss(cluster, has_gate):
    cluster.create_room()  # Waits until rooms are admitted.
    room = stage.Room(cluster, cluster.call_api("/v1/rooms", {"seat_count": 8})["room_id"])
    link = stage.Link()
    directory = cluster.directory / f"spool-{has_gate}"
    client_app.join_app(room, "friend", role="listener", spool_directory=directory)
    with open(next(directory.iterdir()) / "filler", "wb") as file:
        file.truncate((128 << 20) - FREE_BYTES)
    options = dict(tone_hz=440, link=link, spool_directory=directory, device_class=GatedDevice)
    apps = [client_app.join_app(room, f"s{index}", **options) for index in range(SINGER_COUNT)]
    start_time = room.play_song()
    time.sleep(1)
    link.is_offline = True
    for app in apps if has_gate else []:
        app.call_device("start_gate")
    stage.sleep_until(start_time + OFFLINE_S)
    frame_count = sum(app.get_status()["unsaved_frame_count"] for app in apps)
    for app in apps:
        app.kill_process()
    room.send_command("stop")
    uploader = client_app.App(cluster, urls=[cluster.api_url], spool_directory=directory)
    outcome = uploader.call_device("upload_spool", 80000)
    print(f"gate {has_gate}: {outcome}")
    return frame_count - outcome["saved_frame_count"]


def check_case(cluster):
    lost_count, control_count = stage.map_in_parallel(
        lambda has_gate: measure_loss(cluster, has_gate), [True, False]
    )
    limit = SINGER_COUNT * stage.FRAME_RATE
    figure = f"{lost_count} frames are lost (control: {max(control_count, 0)})"
    return stage.Verdict(lost_count <= limit, figure, control_count <= limit)


if __name__ == "__main__":
    stage.run_case(check_case, 21100, uses_proxy=True)
