"""etcd is restored from a snapshot of 30 s earlier, while the coordinators are stopped.

Expected (C12, C14): a room that closed after the snapshot is not listed, and a cursor from before
the restore gets 409 instead of skipping events. Control: the same answers before the restore.
"""

import shutil
import signal
import time

import deployment
import stage


def restore_snapshot(cluster, path):
    data_directory = cluster.get_data_directory("etcd-0")
    peer_url = f"http://{cluster.get_address('etcd-0', 1)}"
    shutil.rmtree(data_directory)
    cluster.run_etcdctl(
        "snapshot", "restore", path, "--name=etcd-0", f"--data-dir={data_directory}",
        f"--initial-cluster=etcd-0={peer_url}", f"--initial-advertise-peer-urls={peer_url}",
    ).check_returncode()


def check_case(prefix, base_port):
    settings = {"etcd": {"experimental-watch-progress-notify-interval": "10s"}}
    with deployment.Deployment(prefix, base_port, settings=settings) as cluster:

        def read_answers():
            rooms = cluster.call_api("/v1/rooms")["rooms"]
            return len(rooms), cluster.try_api(f"/v1/events?cursor={cursor}&wait_s=0")[0]

        cluster.start_cluster()
        time.sleep(20)  # A later change of the placement map would reveal the restore by itself.
        room_id, snapshot_path = cluster.create_room(), cluster.directory / "snapshot"
        cluster.run_etcdctl("snapshot", "save", snapshot_path).check_returncode()
        cluster.send_command(room_id, "close")
        time.sleep(30)
        cursor = cluster.call_api("/v1/events?wait_s=0")["cursor"]
        control = read_answers()
        node_ids = ["etcd-0", *cluster.list_node_ids("coordinator")]
        for node_id in node_ids:
            cluster.stop_node(node_id, signal.SIGKILL)
        restore_snapshot(cluster, snapshot_path)
        for node_id in node_ids:
            cluster.start_node(node_id)
        time.sleep(45)  # etcd's revision passes the cursor's.
        cluster.wait_for_nodes()
        result = read_answers()
        cluster.record_takes(1)
    return stage.Verdict(
        result == (0, 409),
        f"(listed rooms, status of the old cursor) is {result} (control: {control})",
        control == (0, 200),
    )


if __name__ == "__main__":
    deployment.run_script(check_case, 20000)
