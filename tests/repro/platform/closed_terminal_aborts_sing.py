"""The terminal of `cuckoo sing` is closed during a take, which sends SIGHUP and fails its writes.

Expected (O2): it exits with 0 or 1. Control: SIGHUP with the terminal still open.
"""

import os
import pty
import signal
import time

from deployment import Deployment, run_script, wait_until
from stage import Verdict


def measure_exit_status(cluster, closes_terminal):
    room_id = cluster.create_room()
    arguments = ["sing", room_id, "--name", "ann", "--input", str(cluster.voice_path)]
    environment = {"CUCKOO_CONFIG": cluster.config_path, "XDG_STATE_HOME": cluster.directory}
    pid, terminal = pty.fork()
    if pid == 0:
        os.chdir(cluster.directory)
        os.execve(cluster.prefix / "bin/cuckoo", ["cuckoo", *arguments], environment)
    wait_until(lambda: cluster.call_api(f"/v1/rooms/{room_id}")["members"], 20, "the join")
    time.sleep(1)
    cluster.start_take(room_id)
    time.sleep(2)
    if closes_terminal:
        os.close(terminal)
    else:
        os.kill(pid, signal.SIGHUP)
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])


def check_case(prefix, base_port):
    with Deployment(prefix, base_port) as cluster:
        cluster.start_cluster()
        control_status = measure_exit_status(cluster, False)
        status = measure_exit_status(cluster, True)
    return Verdict(
        status in (0, 1),
        f"the exit status is {status} (control: {control_status})",
        control_status in (0, 1),
    )


if __name__ == "__main__":
    run_script(check_case, 20900)
