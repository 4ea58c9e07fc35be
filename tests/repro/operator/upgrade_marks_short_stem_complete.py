"""A take is paused during the upgrade from 0.1.0, and a singer's old app lost frames in it.

Trigger: on 0.1.0, ann's app is killed while two stores are stopped, so seconds of captured frames
are never saved. The take is paused ("no room sings"), and the cluster is upgraded. ann joins with
the new app, and the take is resumed and stopped.
Expected (S5): ann is not complete, because her first run never declared what it captured.
Control: the same steps on a cluster that ran the new release from its start.

It needs release 0.1.0 in CUCKOO_OLD_PREFIX or INSTALL_PREFIX-0.1.0.
"""

import shutil
import signal
import time

from deployment import Deployment, get_old_prefix, map_in_parallel, run_script, wait_until
from stage import Verdict


def record_across_upgrade(first_prefix, prefix, base_port):
    """Returns the take's is_complete, and the count of sung positions that have no frame."""
    with Deployment(first_prefix, base_port) as cluster:
        room_id = cluster.start_cluster().create_room()
        (singer,) = cluster.join_singers(room_id, ["ann"])
        time.sleep(1)
        take_id = cluster.start_take(room_id)
        time.sleep(3)
        for node_id in ("store-1", "store-2"):
            cluster.processes[node_id].send_signal(signal.SIGTERM)
        time.sleep(3)
        cluster.send_command(room_id, "pause")
        time.sleep(1.5)
        singer.kill()
        singer.wait()
        shutil.rmtree(cluster.directory / "state", ignore_errors=True)  # 0.1.0 has no spool either.
        cluster.restart_all_nodes(prefix)

        cluster.join_singers(room_id, ["ann"])
        path = f"/v1/rooms/{room_id}/commands"
        wait_until(lambda: cluster.try_api(path, {"kind": "play"})[0] == 200, 30, "the resumption")
        time.sleep(3)
        cluster.send_command(room_id, "stop")
        take = cluster.wait_for_take(take_id)
        print(f"from {first_prefix.name}: is_complete {take['is_complete']}, stems {take['stems']}")
        return take["is_complete"], sum(run["frame_count"] for run in take["stems"][0]["holes"])


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: record_across_upgrade(*arguments),
        [(prefix, prefix, base_port), (get_old_prefix(prefix), prefix, base_port + 100)],
    )
    if case[1] == 0:
        raise RuntimeError("the killed app lost no frame")
    text = "is_complete is {} with {} sung frames missing"
    figure = f"{text.format(*case)} (control: {text.format(*control)})"
    return Verdict(not case[0], figure, not control[0])


if __name__ == "__main__":
    run_script(check_case, 21400)
