"""The coordinators are restarted one at a time with SIGTERM. The next one is stopped as soon as the
previous one's /readyz returns 200, as in docs/deployment.md, "Rolling upgrade".

Two coordinators are ready at all times. Right: a stored cursor stays valid and returns the same
events (C14, C16, O24). Control: the same restarts with a delay of 2 s after each /readyz.
"""

import time

import api_support
import stage


def restart_coordinators(cluster, pids, delay_s):
    for node_id in pids:
        url = "http://" + api_support.read_node_config(cluster, node_id)["metrics_listen"]
        api_support.stop_process(pids[node_id])
        pids[node_id] = api_support.start_node(cluster, node_id).pid

        def is_ready():
            return api_support.send_request(cluster, "GET", "/readyz", url=url).status == 200

        if not stage.poll_until(is_ready, 30, 0.02):
            raise TimeoutError(f"{node_id} was not ready within 30 s")
        time.sleep(delay_s)


def count_intact_feeds(cluster, pids, delay_s):
    cursor = cluster.call_api("/v1/events")["cursor"]
    cluster.create_room().send_command("set_song", song={"id": "song"})
    time.sleep(2)
    _, expected_events = api_support.read_feed(cluster, cursor)
    start_time = time.monotonic()
    restart_coordinators(cluster, pids, delay_s)
    duration_s = time.monotonic() - start_time
    time.sleep(2)
    results = [api_support.read_feed(cluster, cursor, url) for url in cluster.client_urls]
    print(f"delay {delay_s} s: restarts took {duration_s:.2f} s; statuses", [r[0] for r in results])
    return sum(
        status == 200 and events[: len(expected_events)] == expected_events != []
        for status, events in results
    )


def check_case(cluster):
    pids = {
        node["id"]: node["pid"] for node in cluster.list_nodes() if node["role"] == "coordinator"
    }
    control_count = count_intact_feeds(cluster, pids, 2)
    intact_count = count_intact_feeds(cluster, pids, 0)
    return stage.Verdict(
        intact_count == len(pids),
        f"{intact_count} of {len(pids)} coordinators still return the earlier events",
        control_count == len(pids),
    )


if __name__ == "__main__":
    stage.run_case(check_case, 18600)
