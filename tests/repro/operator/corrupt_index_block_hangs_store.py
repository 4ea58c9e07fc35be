"""One flipped bit in the index block that has the store's identity, and a restart.

Trigger: store-2 is stopped, one bit of the placement map's record is flipped in each of its table
files (*.sst), and it is started.
Expected (S18, O10): it starts empty, keeps the files in damaged-*, rebuilds and is `up`. Every take
is then readable with store-0 down (S10).
Control: the bit is flipped in the last record of the index's MANIFEST file instead.
"""

import signal

from deployment import Deployment, map_in_parallel, poll_until, run_script
from stage import Verdict

REBUILD_TIMEOUT_S = 60
TAKE_COUNT = 2


def flip_bit(path, find_offset):
    content = bytearray(path.read_bytes())
    offset = find_offset(content)
    if offset >= 0:
        content[offset] ^= 0x10
        path.write_bytes(content)


def restart_damaged_store(prefix, base_port, damages_table):
    """Returns the state of store-2, and the count of takes that are unreadable without store-0."""
    with Deployment(prefix, base_port) as cluster:
        hashes = cluster.start_cluster().record_takes(TAKE_COUNT)
        cluster.stop_node("store-2")
        cluster.start_node("store-2")  # RocksDB flushes its log to a table file.
        cluster.wait_for_nodes()
        cluster.stop_node("store-2")
        index_directory = cluster.get_data_directory("store-2") / "takes-v1/index"
        if damages_table:
            for path in index_directory.glob("*.sst"):
                flip_bit(path, lambda content: content.find(b"store-0@"))
        else:
            flip_bit(max(index_directory.glob("MANIFEST-*")), lambda content: len(content) - 2)
        cluster.start_node("store-2")
        poll_until(
            lambda: cluster.is_ready("store-2") and cluster.get_node_states()["store-2"] == "up",
            REBUILD_TIMEOUT_S,
            1,
        )
        state = cluster.get_node_states()["store-2"]
        cluster.stop_node("store-0", signal.SIGKILL)
        results = map_in_parallel(cluster.hash_take, list(hashes))
        last_line = cluster.processes["store-2"].log_path.read_text().splitlines()[-1]
        print(f"damages_table={damages_table}: {state}, reads {results}, last log line {last_line}")
        return state, sum(result != expected for result, expected in zip(results, hashes.values()))


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: restart_damaged_store(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    figure = (
        f"the store is {case[0]} up to {REBUILD_TIMEOUT_S} s after its start, and {case[1]} of "
        f"{TAKE_COUNT} takes are unreadable with one other store down (control: {control})"
    )
    return Verdict(case == ("up", 0), figure, control == ("up", 0))


if __name__ == "__main__":
    run_script(check_case, 24200)
