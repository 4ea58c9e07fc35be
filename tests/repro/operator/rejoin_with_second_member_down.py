"""`cuckoo etcd rejoin` in a cluster of five members, while one other member is down.

Trigger: etcd-4 is stopped, and etcd-0 loses its disk and is rejoined as in the runbook. Three of
the five members run, which is a quorum.
Expected (O15): the command needs only a quorum of the other members, so etcd-0 becomes a voter.
Control: the same rejoin while etcd-4 runs.
"""

import shutil
import signal
import time

from deployment import Deployment, map_in_parallel, poll_until, run_script
from stage import Verdict

REJOIN_TIMEOUT_S = 90


def rejoin_member(prefix, base_port, stops_second_member):
    """Returns the exit status of the rejoin, and whether etcd-0 is a voting member afterwards."""
    settings = {"etcd": {"strict-reconfig-check": "false"}}  # As in deploy/config/etcd.env.
    with Deployment(prefix, base_port, etcd_count=5, settings=settings) as cluster:
        cluster.start_cluster().create_room()
        for node_id in ["etcd-0"] + ["etcd-4"] * stops_second_member:
            cluster.stop_node(node_id, signal.SIGKILL)
        shutil.rmtree(cluster.get_data_directory("etcd-0") / "member")
        time.sleep(6)
        cluster.create_room()  # The remaining members have a quorum.
        arguments = cluster.get_rejoin_arguments("etcd-0")
        status, output = cluster.run_cli(*arguments, timeout_s=REJOIN_TIMEOUT_S)
        if status == 0:
            cluster.start_node("etcd-0")

        def is_voter():
            lines = cluster.run_etcdctl("member", "list").stdout.decode().splitlines()
            return any(" etcd-0," in line and line.endswith("false") for line in lines)

        has_rejoined = poll_until(is_voter, 10, 1)
        members = cluster.run_etcdctl("member", "list").stdout.decode()
        print(f"stops_second_member={stops_second_member}: {output[-300:]}\n{members}")
        return status, has_rejoined


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: rejoin_member(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    outcome = (
        f"still ran after {REJOIN_TIMEOUT_S} s" if case[0] is None else f"exited with {case[0]}"
    )
    figure = (
        f"the rejoin {outcome}; etcd-0 is a voter: {case[1]} (control: exit {control[0]}, "
        f"{control[1]})"
    )
    return Verdict(case == (0, True), figure, control == (0, True))


if __name__ == "__main__":
    run_script(check_case, 20800)
