"""A store with a failing disk is drained, as docs/runbooks/store-disk-damaged.md says. It restarts
on the same disk before the operator has replaced that.

Trigger: the disk has corrupted the index's MANIFEST, so the store quarantines its files.
Expected (O7; docs/take-store.md: "A drain lasts through a restart, and ends when the store starts
with another disk"): the store stays `drained`, and no group moves back to the failing disk.
Control: a restart without the corruption.
"""

import signal
import time

from deployment import Deployment, map_in_parallel, run_script
from stage import Verdict

DRAINED_ID = "store-3"


def restart_drained_store(prefix, base_port, corrupts_index):
    """Returns the drained store's state and group count 25 s after its restart."""
    with Deployment(prefix, base_port) as cluster:
        cluster.start_cluster(store_count=4).record_takes(2)
        status, output = cluster.run_cli("node", "drain", DRAINED_ID)
        if status != 0:
            raise RuntimeError(output)
        cluster.stop_node(DRAINED_ID, signal.SIGKILL)
        if corrupts_index:
            path = next(cluster.get_data_directory(DRAINED_ID).rglob("MANIFEST-*"))
            content = bytearray(path.read_bytes())
            content[12] ^= 0xFF
            path.write_bytes(content)
        cluster.start_node(DRAINED_ID)
        time.sleep(25)
        node = next(n for n in cluster.call_api("/v1/status")["nodes"] if n["id"] == DRAINED_ID)
        return node["state"], node.get("usage", {}).get("group_count")


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: restart_drained_store(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    figure = "the drained store is {} with {} groups (control: {}, {})".format(*case, *control)
    return Verdict(case == ("drained", 0), figure, control == ("drained", 0))


if __name__ == "__main__":
    run_script(check_case, 20100)
