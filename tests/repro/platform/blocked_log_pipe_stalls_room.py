"""A mixer whose log reader has stalled must not leave a room without commands and saving.

Trigger: the standard error of one mixer, a room's first standby, is a full pipe, as when journald
or a container's log driver stalls. The room's primary is then killed and restarted, so that this
standby takes the room over. The cluster has 4 mixers.
Control: the same steps while the pipe is being read.

Right result (C2, S1, S2, L12): the mixer goes on, or the room moves to a healthy mixer. Within 30 s
of the takeover a `stop` is applied, and the singers' frames are saved.
"""

import contextlib
import fcntl
import os
import signal
import threading
import time

import node_control
import stage

OBSERVATION_S = 30


class LogPipe:
    def __init__(self):
        self.read_end, self.write_end = os.pipe()
        os.set_blocking(self.read_end, False)
        self.is_reading = True
        threading.Thread(target=self._discard_input, daemon=True).start()

    def _discard_input(self):
        while True:
            if self.is_reading:
                with contextlib.suppress(BlockingIOError):
                    os.read(self.read_end, 1 << 20)
            time.sleep(0.02)

    def stall_reader(self):
        """Stops reading, and fills the pipe as earlier log lines would have."""
        self.is_reading = False
        time.sleep(0.1)
        filler = os.open(f"/proc/self/fd/{self.write_end}", os.O_WRONLY | os.O_NONBLOCK)
        with contextlib.suppress(BlockingIOError):
            for _ in range(fcntl.fcntl(filler, fcntl.F_GETPIPE_SZ) + 1):
                os.write(filler, b"\n")
        os.close(filler)


def run_takeover(cluster, pipes, stalls_reader):
    """Returns (whether the room works, a description)."""
    room = cluster.create_room()
    phones = [room.join_phone(name, tone_hz=hz) for name, hz in (("ann", 440), ("bob", 660))]
    room.play_song()
    time.sleep(3)
    state = room.get_state()
    primary_id, standby_id = state["primary"], state["standbys"][0]
    if stalls_reader:
        pipes[standby_id].stall_reader()
    node_control.stop_process(node_control.find_node(cluster, primary_id)["pid"], signal.SIGKILL)
    time.sleep(1)
    node_control.start_node(cluster, primary_id, output=pipes[primary_id].write_end)
    time.sleep(2)

    statuses, start_time = [], time.monotonic()
    while 200 not in statuses and time.monotonic() < start_time + OBSERVATION_S:
        command = {"kind": "stop", "id": "00000000000000aa"}
        path = f"/v1/rooms/{room.id}/commands"
        statuses.append(node_control.send_request(cluster, path, command)[0])
        time.sleep(0.5)
    time.sleep(3)
    unsaved_count = sum(phone.get_status()["unsaved_frame_count"] for phone in phones)
    description = (
        f"{len(statuses) - statuses.count(200)} of {len(statuses)} stop commands failed "
        f"{sorted(set(statuses))} in {time.monotonic() - start_time - 3:.0f} s, and "
        f"{unsaved_count} frames are unsaved"
    )
    states = {node["id"]: node["state"] for node in cluster.list_nodes() if node["role"] == "mixer"}
    print(f"stalled={stalls_reader}: {primary_id} -> {standby_id}: {description}; {states}")
    pipes[standby_id].is_reading = True
    for phone in phones:
        phone.leave_room(20)
        phone.process.kill()
    return 200 in statuses and unsaved_count < 100, description


def check_case(cluster):
    pipes = {mixer_id: LogPipe() for mixer_id in node_control.list_node_ids(cluster, "mixer")}
    for mixer_id, pipe in pipes.items():
        node_control.restart_node(cluster, mixer_id, output=pipe.write_end)
    time.sleep(4)
    is_control_correct, control = run_takeover(cluster, pipes, False)
    stage.wait_until(
        lambda: all(node_control.is_node_ready(cluster, mixer_id) for mixer_id in pipes),
        60,
        "mixers",
    )
    time.sleep(4)
    is_correct, case = run_takeover(cluster, pipes, True)
    return stage.Verdict(is_correct, f"{case} (control: {control})", is_control_correct)


if __name__ == "__main__":
    node_control.set_up_flags("--mixers", 4)
    stage.run_case(check_case, 24200)
