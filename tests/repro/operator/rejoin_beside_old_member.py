"""Two of five control machines are off during the etcd-lost runbook, and one is then rejoined.

Trigger: the other has returned too, and its unit has started etcd with the old disk.
Control: the other is still off. Expected (O15; runbooks/etcd-lost.md): the rejoin exits with 0.
"""

import shutil
import signal
import time

import deployment
import stage

REJOIN_TIMEOUT_S = 40


def rejoin_member(prefix, base_port, is_old_member_running):
    settings = {"etcd": {"strict-reconfig-check": "false"}}
    with deployment.Deployment(prefix, base_port, 5, settings) as cluster:
        cluster.start_cluster()
        for node_id in ("etcd-0", "etcd-1"):
            cluster.stop_node(node_id, signal.SIGKILL)
        settings["etcd"]["initial-cluster-token"] = "lost-1"
        cluster.replace_etcd_cluster()
        time.sleep(5)
        if is_old_member_running:
            cluster.start_node("etcd-0")
        time.sleep(5)
        shutil.rmtree(cluster.get_data_directory("etcd-1") / "member")
        arguments = cluster.get_rejoin_arguments("etcd-1")
        status, output = cluster.run_cli(*arguments, timeout_s=REJOIN_TIMEOUT_S)
        return status, output.count("cluster ID mismatch")


def check_case(prefix, base_port):
    control, result = stage.map_in_parallel(
        lambda arguments: rejoin_member(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    figure = f"(exit status, cluster id mismatches) is {result} (control: {control})"
    return stage.Verdict(result[0] == 0, figure, control[0] == 0)


if __name__ == "__main__":
    deployment.run_script(check_case, 20000)
