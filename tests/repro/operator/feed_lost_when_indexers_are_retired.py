"""Three of six coordinators are stopped by SIGTERM, one at a time, as after their replacement.

Trigger: the three are the indexers, and the stops are 2 s apart. Before each stop, /readyz is 200
on every running coordinator.
Expected (A1, C16): any coordinator can be stopped, and a stored cursor stays valid.
Control: the stops are 8 s apart.
"""

import time

import deployment
from deployment import Deployment, map_in_parallel, poll_until, run_script, wait_until
from stage import Verdict

INDEXER_COUNT = 3
# Leaves ports for six coordinators.
deployment.ROLE_PORT_OFFSETS["coordinator"] = 9


def read_feed_after_stops(prefix, base_port, stop_interval_s):
    """Returns the HTTP status with which a remaining coordinator answers the cursor."""
    with Deployment(prefix, base_port) as cluster:
        cluster.start_cluster(coordinator_count=INDEXER_COUNT)
        cursor = cluster.call_api("/v1/events")["cursor"]
        cluster.send_command(cluster.create_room(), "close")
        indexer_ids = cluster.list_node_ids("coordinator")
        for index in range(INDEXER_COUNT, 2 * INDEXER_COUNT):
            cluster.start_node(f"coordinator-{index}")
            cluster.api_urls.append(f"http://{cluster.get_address(f'coordinator-{index}', 2)}")

        def are_all_ready():
            return all(map(cluster.is_ready, cluster.list_node_ids("coordinator")))

        for node_id in indexer_ids:
            wait_until(are_all_ready, 30, "/readyz of every running coordinator")
            cluster.stop_node(node_id)
            time.sleep(stop_interval_s)

        def get_final_status():
            status, page = cluster.try_api(f"/v1/events?cursor={cursor}", index=INDEXER_COUNT)
            print(f"stop_interval_s={stop_interval_s}: {status} {str(page)[:150]}")
            return status != 503 and status

        return poll_until(get_final_status, 30, 1)


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: read_feed_after_stops(prefix, *arguments),
        [(base_port, 8), (base_port + 100, 2)],
    )
    return Verdict(case == 200, f"the cursor gets {case} (control: {control})", control == 200)


if __name__ == "__main__":
    run_script(check_case, 20600)
