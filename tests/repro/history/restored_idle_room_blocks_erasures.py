"""etcd is restored beside a live room that gets no command, and the coordinator then restarts.

Expected: the erasure of a user who was never in that room completes within 30 s.
Control: the same erasure before the coordinator's restart.
"""

import shutil
import signal
import time

import deployment
import stage


def check_case(prefix, base_port):
    with deployment.Deployment(prefix, base_port) as cluster:

        def erase_user():
            status, body = cluster.try_api("/v1/users/nobody", method="DELETE")
            return status == 200 and body["is_complete"]

        cluster.start_cluster()
        room_id, path = cluster.create_room(), cluster.directory / "snapshot"
        cluster.join_singers(room_id, ["ann"])
        time.sleep(2)
        cluster.run_etcdctl("snapshot", "save", path).check_returncode()
        time.sleep(8)
        cluster.stop_node("etcd-0", signal.SIGKILL)
        data_directory = cluster.get_data_directory("etcd-0")
        peer_url = f"http://{cluster.get_address('etcd-0', 1)}"
        shutil.rmtree(data_directory)
        cluster.run_etcdctl(
            "snapshot", "restore", path, "--name=etcd-0", f"--data-dir={data_directory}",
            f"--initial-cluster=etcd-0={peer_url}", f"--initial-advertise-peer-urls={peer_url}",
        ).check_returncode()
        cluster.start_node("etcd-0")
        time.sleep(8)
        control = stage.poll_until(erase_user, 15, 1)
        cluster.stop_node("coordinator-0")
        cluster.start_node("coordinator-0")
        is_complete = stage.poll_until(erase_user, 30, 1)
        cluster.send_command(room_id, "close")
        print("is_complete after the room's close:", stage.poll_until(erase_user, 5, 1))
    return stage.Verdict(is_complete, f"is_complete={is_complete} (control: {control})", control)


if __name__ == "__main__":
    deployment.run_script(check_case, 20000)
