"""Runs the commands of docs/runbooks/etcd-lost.md with the packaged etcd.env and unit file.

Each machine is a directory and a loopback address. `systemctl start` is a shell function that
evaluates the unit's assertions with systemd-analyze, and then runs its ExecStart.
Triggers: two machines have new disks, without /var/lib/cuckoo-etcd; or a rejoin was interrupted.
Expected (O16): all three members start. Control: only `member` is damaged.
CUCKOO_SOURCE_DIR is the checkout, by default that of stage.py.
"""

import os
import re
import shlex
import shutil
import signal
import subprocess
from pathlib import Path

import deployment
import stage

SOURCE = Path(os.environ.get("CUCKOO_SOURCE_DIR", Path(stage.__file__).parents[2]))
ASSERTIONS = re.findall(
    r"(?m)^Assert.*", (SOURCE / "deploy/systemd/cuckoo-etcd.service").read_text()
)
HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
PRELUDE = f"""
export ETCDCTL_ENDPOINTS={",".join(f"https://{host}:2379" for host in HOSTS)}
token=lost-1
runuser() {{ shift 7; "$@"; }}
systemctl() (
  if [ $1 = stop ]; then
    [ ! -e /etc/cuckoo/pid ] || kill -9 $(cat /etc/cuckoo/pid); rm -f /etc/cuckoo/pid; exit
  fi
  systemd-analyze condition {shlex.join(ASSERTIONS)} || exit
  set -a; . /etc/cuckoo/etcd.env
  etcd --data-dir /var/lib/cuckoo-etcd --name $NAME --initial-advertise-peer-urls $PEER_URL \\
    --initial-cluster $MEMBERS >>/etc/cuckoo/etcd.log 2>&1 &
  echo $! >/etc/cuckoo/pid; rm -f /var/lib/cuckoo-etcd/new-cluster
)
"""


def read_commands(runbook, index):
    return re.findall(r"(?s)```sh\n(.*?)```", (SOURCE / "docs/runbooks" / runbook).read_text())[
        index
    ]


class Machine:
    def __init__(self, cluster, number):
        self.cluster, self.name = cluster, f"control-{number}"
        self.config_directory = cluster.directory / self.name / "etc"
        self.data_directory = cluster.directory / self.name / "cuckoo-etcd"
        shutil.copytree(cluster.directory / "etcd-secrets", self.config_directory)
        text = (SOURCE / "deploy/config/etcd.env").read_text().replace("10.0.0.", "127.0.0.")
        text = text.replace("@NAME@", self.name).replace("@ADDRESS@", HOSTS[number - 1])
        (self.config_directory / "etcd.env").write_text(self.replace_paths(text))

    def replace_paths(self, text):
        text = text.replace("/var/lib/cuckoo-etcd", str(self.data_directory))
        return text.replace("/etc/cuckoo", str(self.config_directory))

    def start_shell(self, commands):
        path = f"{self.cluster.prefix}/bin:{os.environ['PATH']}"
        command = ["bash", "-c", self.replace_paths(PRELUDE + commands)]
        return self.cluster.start_process(self.name, command, {"PATH": path})

    def run_shell(self, commands):
        return self.start_shell(commands).wait(90)


def start_machines(cluster):
    directory, hosts = cluster.directory / "etcd-secrets", ",".join(HOSTS)
    cluster.run_cli("secrets", "generate", "--output-dir", directory, "--etcd-hosts", hosts)
    machines = [Machine(cluster, number) for number in (1, 2, 3)]
    for machine in machines:
        machine.run_shell("install -D /dev/null /var/lib/cuckoo-etcd/new-cluster; systemctl start")
    stage.wait_until(lambda: count_healthy_members() == 3, 30, "three members")
    return machines


def count_healthy_members():
    return sum(deployment.send_request(f"http://{host}:2381/health")[0] == 200 for host in HOSTS)


def count_members_after_runbook(prefix, base_port, trigger):
    with deployment.Deployment(prefix, base_port) as cluster:
        machines = start_machines(cluster)
        if trigger == "interrupted rejoin":
            rejoin = machines[2].start_shell(read_commands("etcd-unreachable.md", 1))
            stage.poll_until((machines[2].data_directory / "rejoining").exists, 60, 0.001)
            os.killpg(rejoin.pid, signal.SIGINT)
            rejoin.wait()
        for machine in machines:
            machine.run_shell("systemctl stop; sleep 0.5")
        for machine in machines[1:] if trigger == "new disks" else []:
            shutil.rmtree(machine.data_directory)
        for machine in machines:
            if machine.run_shell(read_commands("etcd-lost.md", 0)) != 0:
                subprocess.run(["tail", "-4", cluster.directory / f"{machine.name}.log"])
        stage.poll_until(lambda: count_healthy_members() == 3, 15)
        member_count = count_healthy_members()
        for machine in machines:
            machine.run_shell("systemctl stop")
        return member_count


def check_case(prefix, base_port):
    counts = {
        trigger: count_members_after_runbook(prefix, base_port, trigger)
        for trigger in ("control", "new disks", "interrupted rejoin")
    }
    return stage.Verdict(
        set(counts.values()) == {3}, f"healthy members: {counts}", counts["control"] == 3
    )


if __name__ == "__main__":
    deployment.run_script(check_case, 20000)
