"""A store starts without the index's file CURRENT, as after a file system repair.

Trigger: store-2 has a flushed take and a newer one. It is stopped, CURRENT is deleted, and it is
started. Once it is `up`, the singer of the first take is erased.
Expected (S18, S23, P8): once the erasure is complete, her frames are zeroed on store-2.
Control: CURRENT is emptied instead of deleted.
"""

import base64
import time

from deployment import Deployment, map_in_parallel, poll_until, run_script, wait_until
from stage import Verdict

ZEROING_TIMEOUT_S = 40


def read_payloads(cluster, take_id):
    frames = cluster.call_api(f"/v1/takes/{take_id}/frames")["frames"]
    return {base64.b64decode(frame["payload"]) for frame in frames}


def count_stored_payloads(data_directory, payloads):
    content = b"".join(path.read_bytes() for path in data_directory.rglob("*.segment"))
    return sum(payload in content for payload in payloads)


def count_erased_frames_on_disk(prefix, base_port, is_deleted):
    """Returns the count of the erased user's frames on store-2, and the count that she sang."""
    with Deployment(prefix, base_port, settings={"store": {"scrub_interval_s": 5}}) as cluster:
        first_take_id = cluster.start_cluster().record_take(["ann"], duration_s=5)
        cluster.stop_node("store-2")
        cluster.start_node("store-2")  # RocksDB flushes its log to a table file.
        cluster.wait_for_nodes()
        second_take_id = cluster.record_take(["bob"], duration_s=1)
        payloads = read_payloads(cluster, first_take_id) - read_payloads(cluster, second_take_id)
        cluster.stop_node("store-2")
        data_directory = cluster.get_data_directory("store-2")
        path = data_directory / "takes-v1/index/CURRENT"
        if is_deleted:
            path.unlink()
        else:
            path.write_bytes(b"")
        cluster.start_node("store-2")
        cluster.wait_for_nodes()

        def is_erasure_complete():
            return cluster.call_api("/v1/users/ann", method="DELETE")["is_complete"]

        wait_until(is_erasure_complete, 30, "a complete erasure")
        time.sleep(3)
        poll_until(
            lambda: count_stored_payloads(data_directory, payloads) == 0, ZEROING_TIMEOUT_S, 1
        )
        print(f"is_deleted={is_deleted}:\n{cluster.processes['store-2'].log_path.read_text()}")
        return count_stored_payloads(data_directory, payloads), len(payloads)


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: count_erased_frames_on_disk(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    figure = (
        f"{case[0]} of {case[1]} frames are on disk up to {ZEROING_TIMEOUT_S} s after a complete "
        f"erasure (control: {control[0]} of {control[1]})"
    )
    return Verdict(case[0] == 0, figure, control[0] == 0)


if __name__ == "__main__":
    run_script(check_case, 25000)
