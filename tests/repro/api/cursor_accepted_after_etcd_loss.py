"""The backend stores a cursor. etcd loses its data and is replaced (docs/runbooks/etcd-lost.md).
Five rooms are created. The backend returns once the new etcd's revision has passed the old one's.

Right: the cursor gets `conflict`, or returns the five rooms' events (C14, C16).
Control: the same restart with etcd's data kept. Needs etcdctl and psutil.
"""

import shutil
import signal
import time

import api_support
import stage

ROOM_COUNT = 5
CLUSTER_AGE_S = 20


def get_etcd_revision(cluster):
    url = api_support.list_etcd_members(cluster)[0].url
    return api_support.run_etcdctl(cluster, url, "endpoint", "status")[0]["Status"]["header"][
        "revision"
    ]


def read_after_restart(cluster, loses_etcd):
    """Returns the status for the old cursor, and the number of new rooms that it returns."""
    cluster.create_room().send_command("close")
    time.sleep(1)
    cursor, old_revision = cluster.call_api("/v1/events")["cursor"], get_etcd_revision(cluster)
    up = cluster.processes.pop(0)
    up.send_signal(signal.SIGINT)
    up.wait(90)
    for path in cluster.data_directory.glob("etcd-*") if loses_etcd else []:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    cluster.start_nodes(False)
    room_ids = {cluster.create_room().id for _ in range(ROOM_COUNT)}
    stage.wait_until(lambda: get_etcd_revision(cluster) > old_revision, 90, "etcd's revision")
    status, events = api_support.read_feed(cluster, cursor)
    return status, len(room_ids & {event["room_id"] for event in events})


def check_case(cluster):
    control = read_after_restart(cluster, False)
    time.sleep(CLUSTER_AGE_S)
    result = read_after_restart(cluster, True)
    template = f"the old cursor gets status {{}}, with {{}} of {ROOM_COUNT} new rooms"
    print("control:", template.format(*control))
    correct_results = [(409, 0), (200, ROOM_COUNT)]
    return stage.Verdict(
        result in correct_results, template.format(*result), control in correct_results
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19900)
