"""etcd reaches its quota and raises NOSPACE.

Trigger: the quota is 8 MB, and other keys fill it.
Expected (O9): while requests for a room fail, the status has a refusal_reason. After the runbook's
`etcdctl defrag` and `alarm disarm`, rooms are admitted and the open take finishes (O13).
Control: the same check before etcd is full, and while etcd is stopped.
"""

import json
import signal
import time

from deployment import Deployment, run_script, wait_until
from stage import Verdict

SAMPLE_COUNT = 10


def count_unreported_refusals(cluster, description):
    count = 0
    for _ in range(SAMPLE_COUNT):
        http_status, content = cluster.try_api("/v1/rooms", {"seat_count": 8})
        status = cluster.call_api("/v1/status")
        count += http_status != 201 and not status["refusal_reason"]
        time.sleep(0.5)
    closed_count = sum(
        cluster.get_metrics(n)["cuckoo_mixer_admission_closed"]
        for n in cluster.list_node_ids("mixer")
    )
    print(
        f"{description}: {http_status} {content.get('error')}; admission_closed on {closed_count} "
        "mixers"
    )
    print(cluster.run_cli("status")[1])
    return count


def check_case(prefix, base_port):
    with Deployment(
        prefix, base_port, settings={"etcd": {"quota-backend-bytes": 8_000_000}}
    ) as cluster:
        control_count = count_unreported_refusals(cluster.start_cluster(), "healthy")
        cluster.stop_node("etcd-0", signal.SIGKILL)
        time.sleep(3)
        control_count += count_unreported_refusals(cluster, "etcd is stopped")
        cluster.start_node("etcd-0")
        cluster.wait_for_nodes()

        room_id = cluster.create_room()
        cluster.join_singers(room_id, ["ann"])
        take_id = cluster.start_take(room_id)
        wait_until(
            lambda: cluster.run_etcdctl("put", "filler", "x" * 120_000).returncode, 60, "NOSPACE"
        )
        time.sleep(10)
        case_count = count_unreported_refusals(cluster, "etcd is full")

        response = json.loads(cluster.run_etcdctl("del", "filler", "--write-out=json").stdout)
        cluster.run_etcdctl("compact", "--physical", str(response["header"]["revision"]))
        cluster.run_etcdctl("defrag").check_returncode()
        cluster.run_etcdctl("alarm", "disarm").check_returncode()
        cluster.create_room()
        path = f"/v1/rooms/{room_id}/commands"
        wait_until(lambda: cluster.try_api(path, {"kind": "stop"})[0] == 200, 20, "the stop")
        print(f"after the recovery, is_complete is {cluster.wait_for_take(take_id)['is_complete']}")
    figure = (
        f"{case_count} of {SAMPLE_COUNT} requests for a room failed while refusal_reason was empty"
    )
    return Verdict(case_count == 0, f"{figure} (control: {control_count})", control_count == 0)


if __name__ == "__main__":
    run_script(check_case, 21800)
