"""Runs the commands of the runbooks for etcd, with the packaged etcd.env and unit file.

A control machine is a directory and a loopback address.
"""

import re
import shutil
from pathlib import Path

import pytest

from support.api import send_request
from support.cluster import NODE_PORT, get_url
from support.polling import wait_until
from support.sandbox import kill_process_group

REPOSITORY = Path(__file__).parents[2]
HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
ETCD_URLS = [f"https://{host}:2379" for host in HOSTS]
UNIT_TEXT = (REPOSITORY / "deploy/systemd/cuckoo-etcd.service").read_text()


def translate_assertions(unit_text):
    """Returns a bash condition. systemd needs every plain assertion, and one of those with "|"."""
    tests = {"": [], "|": []}
    for kind, negation, path in re.findall(r"(?m)^AssertPathExists=(\|?)(!?)(.*)", unit_text):
        tests[kind].append(f"{negation} -e {path}")
    return " && ".join([f"({' || '.join(tests['|'])})", *tests[""]])


# `systemctl start` checks the unit's assertions and does what its Exec lines do.
PRELUDE = f"""
export ETCDCTL_ENDPOINTS={",".join(ETCD_URLS)}
token=lost-1
runuser() {{ shift 7; "$@"; }}
systemctl() {{
  [ $1 = start ] || return 0
  [[ {translate_assertions(UNIT_TEXT)} ]] || exit
  set -a; . /etc/cuckoo/etcd.env
  rm -f /var/lib/cuckoo-etcd/new-cluster
  exec etcd --data-dir /var/lib/cuckoo-etcd --name $NAME \\
    --initial-advertise-peer-urls $PEER_URL --initial-cluster $MEMBERS
}}
"""


def read_commands(runbook_name, keyword):
    text = (REPOSITORY / "docs/runbooks" / runbook_name).read_text()
    return next(block for block in re.findall(r"(?s)```sh\n(.*?)```", text) if keyword in block)


REPLACE_CLUSTER = read_commands("etcd-lost.md", "ETCD_INITIAL_CLUSTER_TOKEN")
REJOIN_MEMBER = read_commands("etcd-unreachable.md", "etcd rejoin")


class Machine:
    def __init__(self, sandbox, index):
        self.sandbox, self.name, self.host = sandbox, f"control-{index + 1}", HOSTS[index]
        self.config_directory = sandbox.directory / self.name / "etc"
        self.data_directory = sandbox.directory / self.name / "cuckoo-etcd"
        shutil.copytree(sandbox.directory / "etcd-secrets", self.config_directory)
        text = (REPOSITORY / "deploy/config/etcd.env").read_text().replace("10.0.0.", "127.0.0.")
        text = text.replace("@NAME@", self.name).replace("@ADDRESS@", self.host)
        (self.config_directory / "etcd.env").write_text(self._replace_paths(text))
        self.start_shell("install -D /dev/null /var/lib/cuckoo-etcd/new-cluster; systemctl start")

    def _replace_paths(self, text):
        text = text.replace("/var/lib/cuckoo-etcd", str(self.data_directory))
        return text.replace("/etc/cuckoo", str(self.config_directory))

    def start_shell(self, commands):
        """`systemctl start` replaces the shell by etcd."""
        self.shell = self.sandbox.start_process(
            self.name, ["bash", "-c", self._replace_paths(PRELUDE + commands)], {"GOMAXPROCS": "2"})

    def stop_etcd(self):
        kill_process_group(self.shell)

    def is_healthy(self):
        return send_request(f"http://{self.host}:2381/health").status == 200


def wait_for_health(machines):
    wait_until(lambda: all(machine.is_healthy() for machine in machines), "healthy members")


@pytest.fixture
def machines(sandbox):
    sandbox.check_command("cuckoo", "secrets", "generate", "--output-dir", "etcd-secrets",
                          "--etcd-hosts", ",".join(HOSTS))
    new_machines = [Machine(sandbox, index) for index in range(len(HOSTS))]
    wait_for_health(new_machines)
    return new_machines


def run_etcdctl(sandbox, *arguments, urls=ETCD_URLS):
    return sandbox.run_command(
        "etcdctl", f"--endpoints={','.join(urls)}", "--cacert=etcd-secrets/etcd-ca.pem",
        "--cert=etcd-secrets/etcd-client.pem", "--key=etcd-secrets/etcd-client.key", *arguments)


def put_value(sandbox, value, urls=ETCD_URLS):
    wait_until(lambda: run_etcdctl(sandbox, "put", "key", value, urls=urls).exit_status == 0,
               "a write to etcd")


@pytest.mark.parametrize("fault", ["new_disks", "interrupted_rejoin"])
def test_runbook_starts_every_member_of_a_new_etcd(machines, fault):
    for machine in machines:
        machine.stop_etcd()
    if fault == "new_disks":
        for machine in machines[1:]:
            shutil.rmtree(machine.data_directory)
    else:
        (machines[2].data_directory / "rejoining").touch()
    for machine in machines:
        machine.start_shell(REPLACE_CLUSTER)
    wait_for_health(machines)


def test_old_member_that_returns_does_not_take_over_the_new_etcd(sandbox, machines):
    # As in production, the old log is longer than the new one, and has a higher term.
    for machine in 2 * machines:
        machine.stop_etcd()
        put_value(sandbox, "old")
        machine.start_shell("systemctl start")
        wait_for_health(machines)
    for _ in range(30):
        put_value(sandbox, "old")
    for machine in machines:
        machine.stop_etcd()
    *new_machines, old_machine = machines
    for machine in new_machines:
        machine.start_shell(REPLACE_CLUSTER)
    put_value(sandbox, "new", ETCD_URLS[:2])

    old_machine.start_shell("systemctl start")
    wait_until(lambda: "cluster ID mismatch" in old_machine.shell.log_path.read_text(),
               "the new members to refuse the old one")
    old_machine.stop_etcd()
    old_machine.start_shell(REJOIN_MEMBER)
    wait_for_health(machines)
    assert wait_until(
        lambda: (result := run_etcdctl(sandbox, "get", "key", urls=ETCD_URLS[2:])).exit_status == 0
        and result.output, "a read from the rejoined member").split()[-1] == "new"


def test_rejoin_names_a_member_of_the_lost_etcd_and_finishes_without_it(sandbox, new_cluster):
    cluster = new_cluster
    cluster.settings["etcd"]["strict-reconfig-check"] = "false"
    cluster.start_etcd(member_count=5)
    wait_until(lambda: all(cluster.call_etcd(node_id, "kv/range", {"key": "AA=="})
                           for node_id in cluster.etcd_ids), "every member to serve reads")
    for node_id in cluster.etcd_ids:
        cluster.stop_node(node_id)
    cluster.settings["etcd"]["initial-cluster-token"] = "lost-1"
    for node_id in cluster.etcd_ids[1:]:
        shutil.rmtree(cluster.get_data_directory(node_id))
    for node_id in cluster.etcd_ids[2:]:
        cluster.start_node(node_id)
    cluster.wait_for_etcd_leader()
    cluster.start_node("etcd-0")
    wait_until(lambda: "cluster ID mismatch" in cluster.nodes["etcd-0"].log_path.read_text(),
               "the old member's start")

    def rejoin_member():
        return sandbox.run_command(
            "cuckoo", "etcd", "rejoin", "--name", "etcd-1",
            "--peer-url", get_url("etcd-1", NODE_PORT),
            "--etcd-endpoints", ",".join(cluster.get_etcd_urls()),
            "--data-dir", cluster.get_data_directory("etcd-1"),
            "--", "etcd", *cluster.get_etcd_listen_flags("etcd-1"))

    refusal = rejoin_member()
    assert refusal.exit_status == 1
    assert f"the member at {get_url('etcd-0', NODE_PORT)} runs on the data" in refusal.output
    cluster.stop_node("etcd-0")
    assert rejoin_member().exit_status == 0
