"""Step 7 of "Upgrading from 0.1.0" in CHANGELOG.md: compact, pad the log, defragment, rejoin.

Trigger: a user sings on 0.1.0 and the room closes. The cluster is upgraded, and step 7 is followed.
Expected (O20): no file of etcd contains the user id in plain text afterwards.
Control: the same steps on a cluster that ran the new release from its start.

It needs release 0.1.0 in CUCKOO_OLD_PREFIX or INSTALL_PREFIX-0.1.0. WAIT_S delays step 7.
If step 7 is changed, change remove_plain_user_ids() to match.
"""

import json
import os
import shutil
import time

from deployment import Deployment, get_old_prefix, map_in_parallel, run_script, wait_until
from stage import Verdict

USER_ID = "ann.plaintext@example.com"


def count_plain_user_ids(cluster):
    paths = [path for path in cluster.directory.glob("etcd-*/**/*") if path.is_file()]
    counts = {path: path.read_bytes().count(USER_ID.encode()) for path in paths}
    return {str(path.relative_to(cluster.directory)): n for path, n in counts.items() if n}


def remove_plain_user_ids(cluster):
    revision = json.loads(cluster.run_etcdctl("get", "none", "-w", "json").stdout)["header"][
        "revision"
    ]
    cluster.run_etcdctl("compact", "--physical", str(revision)).check_returncode()
    for _ in range(8000):
        cluster.run_etcdctl("del", "none").check_returncode()
    cluster.run_etcdctl("defrag").check_returncode()
    for node_id in cluster.list_node_ids("etcd"):
        cluster.stop_node(node_id)
        shutil.rmtree(cluster.get_data_directory(node_id) / "member")
        status, output = cluster.run_cli(*cluster.get_rejoin_arguments(node_id), timeout_s=60)
        if status != 0:
            raise RuntimeError(f"the rejoin of {node_id} failed: {output}")
        cluster.start_node(node_id)
        wait_until(lambda: cluster.run_etcdctl("endpoint", "health").returncode == 0, 30, node_id)


def upgrade_cluster(first_prefix, prefix, base_port):
    with Deployment(first_prefix, base_port, etcd_count=3) as cluster:
        cluster.start_cluster().record_take([USER_ID])
        wait_until(lambda: cluster.call_api("/v1/status")["room_count"] == 0, 30, "no rooms")
        cluster.restart_all_nodes(prefix)
        print(f"from {first_prefix.name}, before step 7: {count_plain_user_ids(cluster)}")
        time.sleep(float(os.environ.get("WAIT_S", 0)))
        remove_plain_user_ids(cluster)
        time.sleep(2)
        counts = count_plain_user_ids(cluster)
        print(f"from {first_prefix.name}, after step 7: {counts}")
        return counts


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: upgrade_cluster(*arguments),
        [(prefix, prefix, base_port), (get_old_prefix(prefix), prefix, base_port + 100)],
    )
    figure = (
        f"after step 7, the user id occurs {sum(case.values())} times in {len(case)} files of etcd "
        f"(control: {sum(control.values())})"
    )
    return Verdict(not case, figure, not control)


if __name__ == "__main__":
    run_script(check_case, 21200)
