"""The index's MANIFEST file loses its last flush, through one flipped bit in a record's length.

Trigger: while store-1 is stopped, a take is recorded and another is deleted, and store-2 flushes
its index. store-2 is stopped, the bit is flipped, store-0 is killed, and store-1 and store-2 start.
Expected (S9, S13, S18, S22): store-2 counts as damaged, so reads get 503 until store-0 returns.
Once it has returned and the new take is deleted, none of its frames is on store-2 (S23).
Control: the bit is flipped in the same record's checksum.
"""

import base64
import signal
import time

from deployment import Deployment, map_in_parallel, poll_until, run_script, wait_until
from stage import Verdict

OBSERVATION_S = 35
CHECKSUM_OFFSET = 0
LENGTH_HIGH_BYTE_OFFSET = 5


def read_payloads(cluster, take_id):
    frames = cluster.call_api(f"/v1/takes/{take_id}/frames")["frames"]
    return {base64.b64decode(frame["payload"]) for frame in frames}


def count_stored_payloads(data_directory, payloads):
    content = b"".join(path.read_bytes() for path in data_directory.glob("takes-*/segments/*"))
    return sum(payload in content for payload in payloads)


def count_violations(prefix, base_port, header_offset):
    """Returns the counts of 404 for a finished take, of deleted takes read, and of frames left."""
    with Deployment(prefix, base_port) as cluster:
        deleted_take_id = cluster.start_cluster().record_take()
        data_directory = cluster.get_data_directory("store-2")

        def describe_manifest():
            path = max(data_directory.glob("takes-*/index/MANIFEST-*"))
            return path, path.stat().st_size

        def wait_for_flush():
            initial = describe_manifest()
            wait_until(lambda: describe_manifest() != initial, 60, "a flush of the index")
            time.sleep(0.5)

        cluster.stop_node("store-1")
        wait_for_flush()
        new_take_id = cluster.record_take()
        cluster.call_api(f"/v1/takes/{deleted_take_id}", method="DELETE")
        time.sleep(5)  # The deletion causes a compaction.
        wait_for_flush()
        last_take_id = cluster.record_take(duration_s=10)
        payloads = read_payloads(cluster, new_take_id) - read_payloads(cluster, last_take_id)
        cluster.stop_node("store-2")
        manifest_path, _ = describe_manifest()
        content = bytearray(manifest_path.read_bytes())
        record_offset = next_offset = 0
        while next_offset < len(content):
            length = int.from_bytes(content[next_offset + 4:next_offset + 6], "little")
            if length > 60:  # A record that adds a table.
                record_offset = next_offset
            next_offset += 7 + length
        content[record_offset + header_offset] ^= 0x20
        manifest_path.write_bytes(content)
        cluster.stop_node("store-0", signal.SIGKILL)
        cluster.start_node("store-1")
        cluster.start_node("store-2")

        missing_count = deleted_count = 0
        deadline = time.monotonic() + OBSERVATION_S
        while time.monotonic() < deadline:
            missing_count += cluster.try_api(f"/v1/takes/{new_take_id}")[0] == 404
            deleted_count += cluster.try_api(f"/v1/takes/{deleted_take_id}")[0] == 200
            time.sleep(0.5)
        trust = cluster.get_metrics("store-2").get("cuckoo_store_trust")
        print(f"header_offset={header_offset}: trust {trust}, {cluster.get_node_states()}")

        cluster.start_node("store-0")
        cluster.wait_for_nodes()
        cluster.wait_for_take(new_take_id)
        cluster.call_api(f"/v1/takes/{new_take_id}", method="DELETE")
        poll_until(lambda: count_stored_payloads(data_directory, payloads) == 0, 20, 1)
        return missing_count, deleted_count, count_stored_payloads(data_directory, payloads)


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: count_violations(prefix, *arguments),
        [(base_port, CHECKSUM_OFFSET), (base_port + 100, LENGTH_HIGH_BYTE_OFFSET)],
    )
    figure = (
        f"{case[0]} reads of a finished take got 404, {case[1]} returned a deleted take, and "
        f"{case[2]} frames are on disk after their take was deleted (control: {control})"
    )
    return Verdict(not any(case), figure, not any(control))


if __name__ == "__main__":
    run_script(check_case, 24400)
