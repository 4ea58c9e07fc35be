"""Every node stops and etcd is lost. The stores boot once without their mounts, then with them.

Trigger: the cluster secret was rotated, by the documented three steps, at some earlier time.
Expected (O10, O16, O18; docs/runbooks/etcd-lost.md): once the stores run on their intact disks,
every finished take is readable again, as at f00763d.
Control: the secret was never rotated.
"""

import secrets
import shutil
import signal

from deployment import Deployment, map_in_parallel, poll_until, run_script
from stage import Verdict

TAKE_COUNT = 3
RECOVERY_TIMEOUT_S = 40


def boot_without_mounts(prefix, base_port, rotates_secret):
    """Returns the HTTP statuses of the takes that are unreadable at the end."""
    with Deployment(prefix, base_port) as cluster:
        hashes = cluster.start_cluster().record_takes(TAKE_COUNT)
        secret_path = cluster.secrets_directory / "cluster-secret"
        old, new = secret_path.read_text().strip(), secrets.token_hex(32)
        for lines in [(old, new), (new, old), (new,)] if rotates_secret else []:
            secret_path.write_text("\n".join(lines) + "\n")
            cluster.restart_all_nodes(prefix)

        store_ids = cluster.list_node_ids("store")
        node_ids = cluster.list_node_ids("mixer") + cluster.list_node_ids("coordinator") + store_ids
        for node_id in node_ids:
            cluster.stop_node(node_id, signal.SIGINT)
        cluster.replace_etcd_cluster()
        for node_id in store_ids:
            cluster.get_data_directory(node_id).rename(cluster.directory / f"disk-of-{node_id}")
        for node_id in node_ids:
            cluster.start_node(node_id)
        poll_until(lambda: all(map(cluster.is_ready, store_ids)), 20)
        for node_id in store_ids:
            cluster.stop_node(node_id, signal.SIGINT)
        for node_id in store_ids:
            shutil.rmtree(cluster.get_data_directory(node_id))
            (cluster.directory / f"disk-of-{node_id}").rename(cluster.get_data_directory(node_id))
            cluster.start_node(node_id)

        def list_failures():
            results = map_in_parallel(cluster.hash_take, list(hashes))
            return [result for result in results if result not in hashes.values()]

        poll_until(lambda: not list_failures(), RECOVERY_TIMEOUT_S, 1)
        log = (cluster.directory / "store-0.log").read_text().splitlines()[-2:]
        print(f"rotates_secret={rotates_secret}:", cluster.run_cli("status")[1], *log, sep="\n")
        return list_failures()


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: boot_without_mounts(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    figure = (
        f"{len(case)} of {TAKE_COUNT} takes are unreadable {case} on intact disks after up to "
        f"{RECOVERY_TIMEOUT_S} s (control: {len(control)})"
    )
    return Verdict(not case, figure, not control)


if __name__ == "__main__":
    run_script(check_case, 20600)
