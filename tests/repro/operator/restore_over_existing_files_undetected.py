"""A store's backup is unpacked over its existing data_dir, as `tar -x` or `cp -a` does.

Trigger: store-2 is backed up while it runs. While store-1 is down, one take is recorded and another
is deleted. Then store-2 is restored, store-0 goes down, and store-1 returns. The mixers and etcd,
which hold store-2's last write mark, keep running.
Expected (S13, S22, S9): the rollback is detected, so reads get 503 until store-0 is back. The new
take is never 404, and the deleted take is never returned.
Control: the data_dir is emptied before the backup is unpacked.
"""

import shutil
import signal
import time

from deployment import Deployment, map_in_parallel, run_script
from stage import Verdict

OBSERVATION_S = 35


def restore_store(prefix, base_port, empties_directory):
    """Returns the counts of reads that missed the new take and that returned the deleted one."""
    with Deployment(prefix, base_port) as cluster:
        deleted_take_id = cluster.start_cluster().record_take()
        data_directory = cluster.get_data_directory("store-2")
        time.sleep(2)
        cluster.processes["store-2"].send_signal(signal.SIGSTOP)  # As a file system snapshot.
        shutil.copytree(data_directory, cluster.directory / "backup")
        cluster.processes["store-2"].send_signal(signal.SIGCONT)

        cluster.stop_node("store-1")
        new_take_id = cluster.record_take()
        cluster.call_api(f"/v1/takes/{deleted_take_id}", method="DELETE")
        time.sleep(35)  # The index starts a new log file every 30 s.
        cluster.stop_node("store-2")
        if empties_directory:
            shutil.rmtree(data_directory)
        shutil.copytree(cluster.directory / "backup", data_directory, dirs_exist_ok=True)
        cluster.stop_node("store-0")
        cluster.start_node("store-1")
        cluster.start_node("store-2")

        statuses, deadline = [], time.monotonic() + OBSERVATION_S
        while time.monotonic() < deadline:
            statuses.append(
                [cluster.try_api(f"/v1/takes/{t}")[0] for t in (new_take_id, deleted_take_id)]
            )
            time.sleep(1)
        print(
            f"empties_directory={empties_directory}: last reads {statuses[-1]}, "
            f"{cluster.get_node_states()}"
        )
        return sum(new == 404 for new, _ in statuses), sum(
            deleted == 200 for _, deleted in statuses
        )


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: restore_store(prefix, *arguments),
        [(base_port, True), (base_port + 100, False)],
    )
    text = "{} reads of a finished take got 404, and {} returned a deleted take"
    figure = f"{text.format(*case)} (control: {control[0]} and {control[1]})"
    return Verdict(case == (0, 0), figure, control == (0, 0))


if __name__ == "__main__":
    run_script(check_case, 20200)
