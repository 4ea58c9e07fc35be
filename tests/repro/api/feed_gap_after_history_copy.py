"""coordinator-0 loses its connections to etcd for about 2 s, during which a room is created and
closed. coordinator-1 restarts just as those connections return. coordinator-2 has no fault.

Right: every coordinator that accepts the earlier cursor returns that room's events (C14).
Control: the restart comes 2 s after the connections return.
"""

import time

import api_support
import stage

TRIAL_COUNT = 8


def check_case(cluster):
    _, link = api_support.insert_etcd_proxy(cluster, 0)
    cluster.api_url, restarted_url = cluster.client_urls[2], cluster.client_urls[1]
    pids = [api_support.find_node_pid(cluster, "coordinator-1")]

    def is_serving():
        return (
            api_support.send_request(cluster, "GET", "/v1/rooms", url=restarted_url).status == 200
        )

    def has_gap(overlaps_outage):
        cursor = cluster.call_api("/v1/events")["cursor"]
        link.is_offline = True
        time.sleep(1.2)
        room = cluster.create_room()
        room.send_command("set_song", song={"id": "song"})
        room.send_command("close")
        time.sleep(0.8)
        if not overlaps_outage:
            link.is_offline = False
            time.sleep(2)
        api_support.stop_process(pids.pop())
        pids.append(api_support.start_node(cluster, "coordinator-1").pid)
        stage.poll_until(is_serving, 2, 0.01)
        link.is_offline = False
        time.sleep(3)
        _, expected_events = api_support.read_feed(cluster, cursor)
        status, events = api_support.read_feed(cluster, cursor, restarted_url)
        print(
            f"overlap {overlaps_outage}: status {status}, {len(events)} of {len(expected_events)} "
            "events"
        )
        return (status, events) != (200, expected_events)

    time.sleep(2)
    control_count = sum(has_gap(False) for _ in range(3))
    gap_count = sum(has_gap(True) for _ in range(TRIAL_COUNT))
    figure = f"in {gap_count} of {TRIAL_COUNT} trials, the restarted coordinator omits events"
    return stage.Verdict(gap_count == 0, figure, control_count == 0)


if __name__ == "__main__":
    stage.run_case(check_case, 18100)
