"""The coordinators are upgraded from f00763d after etcd was replaced beside upgraded stores.

Trigger: the etcd-lost runbook is followed after the stores' upgrade. Control: before it.
Expected (O19; docs/api.md, Events): a cursor from after the loss works on every coordinator,
throughout their rolling upgrade. CUCKOO_CLIENT_PREFIX is the install prefix of f00763d.
"""

import os
import time
from pathlib import Path

import deployment
import stage

MAX_LOSS_COUNT = 8


def replace_etcd(cluster):
    """Returns whether an upgraded node was the first to write the new etcd's history id."""
    cluster.replace_etcd_cluster()
    time.sleep(8)
    cluster.wait_for_nodes()
    return b"offset-" in cluster.run_etcdctl("get", "/cuckoo/v1/history_id").stdout


def upgrade_cluster(prefix, base_port, is_loss_during_upgrade):
    with deployment.Deployment(Path(os.environ["CUCKOO_CLIENT_PREFIX"]), base_port) as cluster:

        def upgrade_node(node_id):
            cluster.stop_node(node_id)
            cluster.start_node(node_id)
            cluster.wait_for_nodes()

        cluster.start_cluster(coordinator_count=3)
        if not is_loss_during_upgrade:
            replace_etcd(cluster)
        cluster.prefix = prefix
        for node_id in cluster.list_node_ids("store") + cluster.list_node_ids("mixer"):
            upgrade_node(node_id)
        if is_loss_during_upgrade:
            any(replace_etcd(cluster) for _ in range(MAX_LOSS_COUNT))
        path = f"/v1/events?cursor={cluster.call_api('/v1/events')['cursor']}"
        cluster.send_command(cluster.create_room(), "close")
        statuses = []
        for node_id in cluster.list_node_ids("coordinator"):
            upgrade_node(node_id)
            time.sleep(2)
            statuses.append([cluster.try_api(path, index=index)[0] for index in range(3)])
        return statuses


def check_case(prefix, base_port):
    control, result = stage.map_in_parallel(
        lambda arguments: upgrade_cluster(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    expected = [[200] * 3] * 3
    figure = f"the cursor's statuses after each restart are {result} (control: {control})"
    return stage.Verdict(result == expected, figure, control == expected)


if __name__ == "__main__":
    deployment.run_script(check_case, 20000)
