"""Two control machines lose etcd's data while the third is powered off. The operator follows
docs/runbooks/etcd-lost.md on the two. Later the third boots, and systemd starts its member.

Expected (O16, C1): the new cluster's rooms and commands stay, and old rooms do not return.
Control: the runbook is run on the third machine before its member starts.
Each machine is a directory and a loopback address, and `systemctl` is a shell function.
"""

import time

import deployment
import stage
from etcd_lost_runbook_fails import HOSTS, count_healthy_members, read_commands, start_machines


def read_rooms_after_boot(prefix, base_port, keeps_old_data):
    """Returns the HTTP status of a GET for each room."""
    with deployment.Deployment(prefix, base_port, etcd_count=0) as cluster:
        machines = start_machines(cluster)
        cluster.etcd_urls = [f"https://{host}:2379" for host in HOSTS]
        tls_settings = {
            "etcd_ca_file": "etcd-secrets/etcd-ca.pem",
            "etcd_cert_file": "etcd-secrets/etcd-client.pem",
            "etcd_key_file": "etcd-secrets/etcd-client.key",
        }
        cluster.settings = dict.fromkeys(("store", "mixer", "coordinator"), tls_settings)
        cluster.start_cluster()
        for machine in machines:  # Rolling restarts raise the Raft term, as upgrades do.
            machine.run_shell("systemctl stop; sleep 2.5; systemctl start")
            stage.wait_until(lambda: count_healthy_members() == 3, 30, "three members")
        for _ in range(150):  # As in production, the old Raft log is longer than the new one.
            cluster.send_command(cluster.create_room(), "close")
        room_ids = {"before the loss": cluster.create_room()}
        for machine in machines:
            machine.run_shell("systemctl stop; sleep 0.5")
        for machine in machines[:2]:
            machine.run_shell(read_commands("etcd-lost.md", 0))
        time.sleep(12)
        room_id = room_ids["singing"] = cluster.create_room()
        cluster.join_singers(room_id, ["ann"])
        cluster.start_take(room_id)
        machines[2].run_shell(
            "systemctl start" if keeps_old_data else read_commands("etcd-lost.md", 0)
        )
        time.sleep(15)

        def get_status(room_id):
            return cluster.try_api(f"/v1/rooms/{room_id}")[0]

        statuses = {name: get_status(room_id) for name, room_id in room_ids.items()}
        if keeps_old_data and statuses["singing"] == 200:
            machines[2].run_shell(read_commands("etcd-unreachable.md", 1))
            stage.wait_until(lambda: count_healthy_members() == 3, 30, "the rejoined member")
        for machine in machines:
            machine.run_shell("systemctl stop; sleep 0.5")
        return statuses


def check_case(prefix, base_port):
    control, result = [read_rooms_after_boot(prefix, base_port, flag) for flag in (False, True)]
    expected = [404, 200]
    return stage.Verdict(
        list(result.values()) == expected,
        f"rooms: {result} (control: {list(control.values())})",
        list(control.values()) == expected,
    )


if __name__ == "__main__":
    deployment.run_script(check_case, 20000)
