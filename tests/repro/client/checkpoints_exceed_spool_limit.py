"""One app with a full spool sings six short takes while two of the three stores are down.

Right: the directory stays within 128 MiB (K2). Control: the same wait after one take.
"""

import contextlib
import time

import client_app
import full_spool
import stage

MEASUREMENT_S = 80


def check_case(cluster):
    spool_directory = cluster.directory / "spool"
    full_spool.create_full_spool(cluster, spool_directory, full_spool.MAX_SPOOL_BYTES - (140 << 10))
    room = cluster.create_room()
    for node in [node for node in cluster.list_nodes() if node["role"] == "store"][:2]:
        cluster.pause_process(node["pid"])
    client_app.join_app(room, "singer", tone_hz=440, spool_directory=spool_directory)

    def measure_peak_excess(take_count):
        for _ in range(take_count):
            room.play_song()
            time.sleep(2)
            room.send_command("stop")
        sizes = []
        for _ in range(MEASUREMENT_S):
            time.sleep(1)
            with contextlib.suppress(FileNotFoundError):
                sizes.append(full_spool.measure_spool_bytes(spool_directory))
        return max(sizes) - full_spool.MAX_SPOOL_BYTES

    control_excess, excess = measure_peak_excess(1), measure_peak_excess(5)
    return stage.Verdict(
        excess <= 0,
        f"the peak is {excess:+} bytes relative to the limit (control: {control_excess:+})",
        control_excess <= 0,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19200, uses_proxy=True)
