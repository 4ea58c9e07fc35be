"""A room is recording, without a song length, when the etcd-lost runbook is followed.

Trigger: etcd is replaced by an empty cluster while the mixers and the singer keep running. The
backend then sends `stop` and `close`, which get 404 because the room is gone.
Expected (O17): the mixers seal the take, so that it can be read, and free the room's seats.
Control: etcd is restarted with its data.
"""

import signal
import time

from deployment import Deployment, map_in_parallel, poll_until, run_script
from stage import Verdict

SEAL_TIMEOUT_S = 130


def record_through_restart(prefix, base_port, loses_data):
    """Returns whether the take finished, and the seats that are still reserved."""
    with Deployment(prefix, base_port) as cluster:
        room_id = cluster.start_cluster().create_room()
        (singer,) = cluster.join_singers(room_id, ["ann"])
        take_id = cluster.start_take(room_id)
        time.sleep(3)
        if loses_data:
            cluster.replace_etcd_cluster()
        else:
            cluster.stop_node("etcd-0", signal.SIGKILL)
            cluster.start_node("etcd-0")
        time.sleep(8)
        cluster.wait_for_nodes()
        path = f"/v1/rooms/{room_id}/commands"
        statuses = [cluster.try_api(path, {"kind": kind})[0] for kind in ("stop", "close")]

        def get_outcome():
            is_finished = isinstance(cluster.hash_take(take_id), str)
            return is_finished, cluster.call_api("/v1/status")["reserved_seats"]

        poll_until(lambda: get_outcome() == (True, 0), SEAL_TIMEOUT_S, 1)
        print(
            f"loses_data={loses_data}: stop and close got {statuses}, the take gets "
            f"{cluster.try_api(f'/v1/takes/{take_id}')[0]}, exit status of sing {singer.poll()}"
        )
        return get_outcome()


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: record_through_restart(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    text = "take finished: {}, seats reserved: {}"
    figure = (
        f"up to {SEAL_TIMEOUT_S} s later, {text.format(*case)} (control: {text.format(*control)})"
    )
    return Verdict(case == (True, 0), figure, control == (True, 0))


if __name__ == "__main__":
    run_script(check_case, 20800)
