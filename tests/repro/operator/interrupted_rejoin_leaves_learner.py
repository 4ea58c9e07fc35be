"""`cuckoo up` is killed while it rejoins an etcd member, and is then started again.

Trigger: DIR/etcd-2 is deleted. The next `cuckoo up` is killed as soon as the learner has created
its write-ahead log. `cuckoo up` is started again, and after it is ready, etcd-0 is killed.
Expected (O4, O13, O15): etcd-2 is a voter, so two of three members remain and rooms are admitted.
Control: the first `cuckoo up` is stopped only after it is ready.
"""

import json
import os
import shutil
import signal
import subprocess
import time
import tomllib

import psutil
from deployment import LocalCluster, map_in_parallel, poll_until, run_script
from stage import Verdict

ADMISSION_TIMEOUT_S = 20


def list_learners(cluster):
    config = tomllib.loads((cluster.data_directory / "store-0/node.toml").read_text())
    command = [
        *("etcdctl", f"--endpoints={config['etcd_endpoints'][0]}"),
        *(f"--cacert={config['etcd_ca_file']}", f"--cert={config['etcd_cert_file']}"),
        *(f"--key={config['etcd_key_file']}", "member", "list", "--write-out=json"),
    ]
    output = subprocess.check_output(command, env={"PATH": os.environ["PATH"]}, timeout=30)
    return [member["name"] for member in json.loads(output)["members"] if member.get("isLearner")]


def lose_member_after_rejoin(prefix, base_port, is_interrupted):
    """Returns the names of the learners, and whether a room is admitted without etcd-0."""
    with LocalCluster(prefix, base_port) as cluster:

        def start_cluster():
            if not cluster.start_up():
                raise RuntimeError(cluster.up.log_path.read_text())

        start_cluster()
        cluster.stop_up()
        shutil.rmtree(cluster.data_directory / "etcd-2")
        if is_interrupted:
            cluster.start_up(timeout_s=0)
            log_directory = cluster.data_directory / "etcd-2/data/member/wal"
            if not poll_until(log_directory.exists, 60, 0.001):
                raise RuntimeError(cluster.up.log_path.read_text())
            cluster.up.kill()
            cluster.up.wait()
            time.sleep(2)
        else:
            start_cluster()
            cluster.stop_up()
        start_cluster()
        time.sleep(15)
        cluster.create_room()
        learners = list_learners(cluster)
        for process in psutil.Process(cluster.up.pid).children():
            if "--name=etcd-0" in process.cmdline():
                process.send_signal(signal.SIGKILL)
        time.sleep(1)
        is_admitted = poll_until(
            lambda: cluster.try_api("/v1/rooms", {})[0] == 201, ADMISSION_TIMEOUT_S, 1
        )
        print(f"is_interrupted={is_interrupted}: {cluster.up.log_path.read_text()[:1000]}")
        return learners, is_admitted


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: lose_member_after_rejoin(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    figure = (
        f"learners: {case[0]}; a room is admitted within {ADMISSION_TIMEOUT_S} s with one of three "
        f"etcd members down: {case[1]} (control: {control})"
    )
    return Verdict(case == ([], True), figure, control == ([], True))


if __name__ == "__main__":
    run_script(check_case, 24600)
