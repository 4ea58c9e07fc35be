"""etcd's syncs take 150 ms, and one room gets 7 commands a second, which is within its limits.

The commands are 3 seeks, 2 set_gain and 2 rejected ones a second, and go on for 58 s after a stop.
Control: a second room of the same cluster, at the same time, without them. Needs strace.

Right (S2): the busy room's take is finished within 30 s of its stop.
"""

import concurrent.futures
import contextlib
import statistics
import subprocess
import time

import psutil

import stage

SYNC_DELAY_MS = 150
TRAFFIC_S = 60


def slow_down_etcd(cluster):
    for process in psutil.Process().children(recursive=True):
        if process.name() == "etcd":
            injection = f"inject=fdatasync:delay_exit={SYNC_DELAY_MS * 1000}"
            command = [
                "strace",
                "-fqq",
                "-o",
                "/dev/null",
                "-e",
                "trace=fdatasync",
                "-e",
                injection,
            ]
            cluster.processes.append(subprocess.Popen([*command, "-p", str(process.pid)]))


def measure_command_s(room, kind, **fields):
    start_time = time.monotonic()
    room.send_command(kind, **fields)
    return time.monotonic() - start_time


def measure_finish_s(room):
    def try_stop():
        with contextlib.suppress(stage.ApiError):
            return room.send_command("stop", id=f"{1:016x}")

    time.sleep(2)
    stage.wait_until(try_stop, 15, "the stop command")
    stop_time = time.monotonic()
    room.wait_for_take(TRAFFIC_S + 40)
    return time.monotonic() - stop_time


def check_case(cluster):
    rooms = busy_room, _ = [cluster.create_room(), cluster.create_room()]
    for room in rooms:
        room.join_phone("ana", tone_hz=450)
        room.play_song()
    slow_down_etcd(cluster)
    time.sleep(3)
    with concurrent.futures.ThreadPoolExecutor(24) as executor:
        finishes = [executor.submit(measure_finish_s, room) for room in rooms]
        commands, start_time = [], time.monotonic()
        for index in range(7 * TRAFFIC_S):
            stage.sleep_until(start_time + index / 7)
            kind, fields = "seek", {"frame_index": index}
            if user_id := [None, "ana", None, "absent", None, "ana", "absent"][index % 7]:
                kind, fields = "set_gain", {"user_id": user_id, "gain_db": -index / 100}
            commands.append(executor.submit(measure_command_s, busy_room, kind, **fields))
    latencies_s = [command.result() for command in commands if not command.exception()]
    busy_s, quiet_s = (finish.result() for finish in finishes)
    return stage.Verdict(
        busy_s <= 30,
        f"the busy room's take finished {busy_s:.1f} s after its stop, and the quiet room's after "
        f"{quiet_s:.1f} s; {len(latencies_s)} of {len(commands)} commands applied, with a median "
        f"latency of {statistics.median(latencies_s):.2f} s",
        quiet_s <= 30,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 11600)
