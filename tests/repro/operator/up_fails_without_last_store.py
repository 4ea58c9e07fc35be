"""`cuckoo up` is started again after the directory of one of its four stores was lost.

Trigger: the directory is that of the last store.
Expected (O4, S10; docs/cli.md, A local cluster; the fix of HANG-20): `up` becomes ready, and every
take is readable.
Control: the directory is that of store-1.
"""

import shutil

from deployment import LocalCluster, map_in_parallel, poll_until, run_script
from stage import Verdict


def restart_without_directory(prefix, base_port, lost_id):
    """Returns whether the takes are readable, and the last line that `up` logged."""
    with LocalCluster(prefix, base_port) as cluster:
        if not cluster.start_up("--stores", 4, "--coordinators", 1):
            raise RuntimeError(cluster.up.log_path.read_text())
        hashes = cluster.record_takes(2)
        cluster.stop_up()
        shutil.rmtree(cluster.data_directory / lost_id)
        is_readable = cluster.start_up(timeout_s=130) and poll_until(
            lambda: list(map(cluster.hash_take, hashes)) == list(hashes.values()), 20
        )
        return bool(is_readable), cluster.up.log_path.read_text().splitlines()[-1][:70]


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: restart_without_directory(prefix, *arguments),
        [(base_port, "store-1"), (base_port + 100, "store-3")],
    )
    return Verdict(case[0], f"takes are readable: {case[0]}; up logs '{case[1]}'", control[0])


if __name__ == "__main__":
    run_script(check_case, 21000)
