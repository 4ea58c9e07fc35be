"""One of three mixers has a media port that neither clients nor mixers can reach.

Trigger: its media_advertise names a closed port, which has the effect of a firewall.
Expected (O25, docs/runbooks/mixer-down.md step 2): every room then has one usable standby, so
cuckoo_mixer_rooms_missing_standbys, the condition of CuckooStandbysMissing, is above 0.
Control: that mixer is killed instead.
"""

import signal
import time

from deployment import Deployment, map_in_parallel, run_script
from stage import Verdict

ROOM_COUNT = 3
SAMPLE_COUNT = 20


def count_alerting_samples(prefix, base_port, has_closed_port):
    settings = {"mixer-2": {"media_advertise": [f"127.0.0.1:{base_port + 99}"]}}
    with Deployment(prefix, base_port) as cluster:
        cluster.start_cluster().stop_node("mixer-2", signal.SIGKILL)
        if has_closed_port:
            cluster.settings = settings
            cluster.start_node("mixer-2")
        time.sleep(7)
        for _ in range(ROOM_COUNT):
            room_id = cluster.create_room()
            cluster.join_singers(room_id, ["ann"])
            cluster.start_take(room_id)
        time.sleep(10)
        alerting_count = 0
        for _ in range(SAMPLE_COUNT):
            metrics = [cluster.get_metrics(node_id) for node_id in cluster.list_node_ids("mixer")]
            alerting_count += any(m["cuckoo_mixer_rooms_missing_standbys"] for m in metrics)
            time.sleep(1)
        print(f"has_closed_port={has_closed_port}:\n{cluster.run_cli('status')[1]}")
        return alerting_count


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: count_alerting_samples(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    figure = f"the alert's condition held in {case} of {SAMPLE_COUNT} samples (control: {control})"
    return Verdict(case == SAMPLE_COUNT, figure, control == SAMPLE_COUNT)


if __name__ == "__main__":
    run_script(check_case, 20600)
