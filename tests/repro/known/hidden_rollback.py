"""The fault sequence of the scripts in which no write mark reveals a rollback of store-0."""

import contextlib
import shutil
import signal
import subprocess
import time

import stage

REPORT_KEY = "/cuckoo/v1/store_reports/store-0"


@contextlib.contextmanager
def lose_writes(cluster, is_rolled_back, etcd_proxy=None):
    """store-2 is down during the block. Then store-0 and store-1 crash, and store-1 stays down.

    store-0 and store-2 restart. If is_rolled_back, store-0 has its disk from the block's start.
    Without etcd_proxy, the block begins right after one of store-0's reports to etcd, and must end
    before the next, 1 s later. The mixers pause meanwhile, only so that their probe of the store,
    every 350 ms, cannot fall inside it. With etcd_proxy, store-0 is cut off from etcd instead.
    """
    directory = cluster.get_data_directory("store-0")
    snapshot_directory = directory.with_name("store-0-snapshot")
    cluster.kill_nodes("store-2")
    if etcd_proxy:
        etcd_proxy.is_cut = True
    else:
        report = cluster.read_etcd_range(REPORT_KEY)
        stage.poll_until(lambda: cluster.read_etcd_range(REPORT_KEY) != report, 10, 0.01)
    report, start_time = cluster.read_etcd_range(REPORT_KEY), time.monotonic()
    mixers = (
        [] if etcd_proxy else [cluster.processes[key] for key in cluster.list_node_ids("mixer")]
    )
    for process in (*mixers, cluster.processes["store-0"]):
        process.send_signal(signal.SIGSTOP)
    time.sleep(0.03)
    subprocess.run(["cp", "-a", directory, snapshot_directory], check=True)
    cluster.processes["store-0"].send_signal(signal.SIGCONT)
    yield
    cluster.kill_nodes("store-0", "store-1")
    for process in mixers:
        process.send_signal(signal.SIGCONT)
    cluster.rollback_s = time.monotonic() - start_time
    if etcd_proxy:
        etcd_proxy.is_cut = False
    elif is_rolled_back and cluster.read_etcd_range(REPORT_KEY) != report:
        raise RuntimeError(
            f"the host is too slow: store-0 reported within {cluster.rollback_s:.1f} s"
        )
    if is_rolled_back:
        shutil.rmtree(directory)
        snapshot_directory.rename(directory)
    cluster.start_node("store-0")
    cluster.start_node("store-2")
