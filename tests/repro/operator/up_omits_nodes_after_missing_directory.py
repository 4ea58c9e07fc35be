"""`cuckoo up` is started again after one node's directory was lost.

Trigger: a cluster of 6 stores and 3 mixers is stopped, DIR/store-1 is deleted (one lost disk), and
`cuckoo up --data-dir DIR` is run without counts.
Expected (O4, B2): it starts every store that the directory holds, and every take is readable.
Control: only DIR/store-1/data is deleted.
"""

import shutil

from deployment import LocalCluster, map_in_parallel, poll_until, run_script
from stage import Verdict

STORE_COUNT = 6
TAKE_COUNT = 8


def restart_without(prefix, base_port, relative_path):
    """Returns the counts of intact stores that were not started and of unreadable takes."""
    with LocalCluster(prefix, base_port) as cluster:
        if not cluster.start_up("--stores", STORE_COUNT, "--coordinators", 1):
            raise RuntimeError(cluster.up.log_path.read_text())
        hashes = cluster.record_takes(TAKE_COUNT)
        cluster.stop_up()
        shutil.rmtree(cluster.data_directory / relative_path)
        is_ready = cluster.start_up(timeout_s=130)
        print(f"without {relative_path}: {cluster.up.log_path.read_text().strip()}")

        def count_unreadable_takes():
            return sum(cluster.hash_take(take_id) != hashes[take_id] for take_id in hashes)

        poll_until(lambda: count_unreadable_takes() == 0, 30 if is_ready else 0, 1)
        logs = [cluster.data_directory / f"store-{i}/log" for i in range(STORE_COUNT) if i != 1]
        omitted_count = sum(path.read_text().count("started at") < 2 for path in logs)
        return omitted_count, count_unreadable_takes()


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: restart_without(prefix, *arguments),
        [(base_port, "store-1/data"), (base_port + 100, "store-1")],
    )
    figure = (
        f"{case[0]} of {STORE_COUNT - 1} intact stores were not started, and {case[1]} of "
        f"{TAKE_COUNT} takes are unreadable (control: {control[0]} and {control[1]})"
    )
    return Verdict(case == (0, 0), figure, control == (0, 0))


if __name__ == "__main__":
    run_script(check_case, 20600)
