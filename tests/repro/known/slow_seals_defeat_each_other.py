"""Six takes stop while each fdatasync of every store takes 1.5 s. Needs strace.

A seal then outlasts the mixer's timeout, and each retry takes over the key of the one before it.

Right (S2): each take is finished within 30 s of its stop (35 s are allowed here).
Control: each fdatasync takes 0.5 s.
"""

import time

import fault_cluster
import stage
import wire_client


def run_scenario(cluster, has_trigger):
    def start_take(index):
        room = cluster.open_room()
        singer = wire_client.HttpMember(room, f"user-{index}")
        take_number = fault_cluster.begin_take(room)
        time.sleep(3)
        fault_cluster.upload_frames(singer, take_number, 0, 100)
        return singer

    def measure_seal(singer):
        fault_cluster.end_take(singer)
        stop_time = time.monotonic()
        stage.poll_until(lambda: cluster.find_finished_take(singer.room.take_id), 120, 0.5)
        return round(time.monotonic() - stop_time)

    cluster.start_cluster()
    singers = stage.map_in_parallel(start_take, range(6))
    delay_ms = 1500 if has_trigger else 500
    for node_id in cluster.list_node_ids("store"):
        command = ["strace", "-fqq", "-o", "/dev/null", "-e", "trace=fdatasync"]
        command += ["-e", f"inject=fdatasync:delay_exit={delay_ms * 1000}"]
        cluster.start_process("strace", [*command, "-p", cluster.processes[node_id].pid])
    time.sleep(2)
    durations_s = sorted(stage.map_in_parallel(measure_seal, singers))
    return durations_s[-1] <= 35, f"with syncs of {delay_ms} ms, the seals took {durations_s} s"


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 26800)
