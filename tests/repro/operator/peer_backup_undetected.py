"""A store is restored from the backup of a peer that was once rebuilt, and does not notice.

store-2 is rebuilt, stopped and backed up. store-0 and store-1 then save a take and delete another.
store-0 dies, store-1 is restored, store-2 starts, and store-0 is drained, as a timeout would do.
Trigger: store-1 gets store-2's backup. Control: it gets its own backup of the same age.
Expected (S9, S13, S22): store-1 logs "another one or older", and both takes get 503.
"""

import shutil
import signal
import time

import deployment
import stage


def restore_backup(prefix, base_port, source_id):
    with deployment.Deployment(prefix, base_port) as cluster:
        cluster.start_cluster()
        cluster.stop_node("store-2")
        shutil.rmtree(cluster.get_data_directory("store-2"))
        cluster.start_node("store-2")
        cluster.wait_for_nodes()
        deleted_take_id = cluster.record_take()
        cluster.stop_node(source_id)
        shutil.copytree(cluster.get_data_directory(source_id), cluster.directory / "backup")
        cluster.start_node(source_id)
        cluster.wait_for_nodes()
        cluster.stop_node("store-2")
        saved_take_id = cluster.record_take()
        cluster.call_api(f"/v1/takes/{deleted_take_id}", method="DELETE")
        cluster.stop_node("store-0", signal.SIGKILL)
        cluster.stop_node("store-1")
        shutil.rmtree(cluster.get_data_directory("store-1"))
        shutil.copytree(cluster.directory / "backup", cluster.get_data_directory("store-1"))
        cluster.start_node("store-1")
        cluster.start_node("store-2")
        time.sleep(10)
        cluster.run_cli("node", "drain", "store-0")
        time.sleep(15)
        is_detected = "another one or older" in cluster.processes["store-1"].log_path.read_text()
        return is_detected, *[
            cluster.try_api(f"/v1/takes/{take_id}")[0]
            for take_id in (saved_take_id, deleted_take_id)
        ]


def check_case(prefix, base_port):
    control, result = stage.map_in_parallel(
        lambda arguments: restore_backup(prefix, *arguments),
        [(base_port, "store-1"), (base_port + 100, "store-2")],
    )
    expected = (True, 503, 503)
    figure = f"(is_detected, saved take's status, deleted take's) is {result} (control: {control})"
    return stage.Verdict(result == expected, figure, control == expected)


if __name__ == "__main__":
    deployment.run_script(check_case, 20000)
