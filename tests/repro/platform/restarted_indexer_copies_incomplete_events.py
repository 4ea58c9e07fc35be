"""A restarted indexer must not silently omit events that the peer it copies from has not seen.

Trigger: fdatasync on the write-ahead log of etcd's leader hangs (strace), so the idle coordinator 0
stops receiving changes. Through coordinator 1, a room is created and closed. Coordinator 2 is then
restarted. The fault ends, and all coordinators catch up.
Control: the same steps while strace only traces those calls.

Right result (C14, C16): a cursor from before returns the room's two events on every coordinator,
or an error. It never returns a later event without them.
"""

import time

import node_control
import stage


def count_silent_omissions(cluster, etcd, is_stalled):
    """Returns the number of coordinators that return a later event and omit the room's."""
    time.sleep(6)  # Each node moves to the leader.
    cursor = cluster.call_api("/v1/events")["cursor"]
    pid = node_control.find_node(cluster, "coordinator-2")["pid"]
    with etcd.stall_log_syncs(etcd.find_leader_url(), is_stalled):
        node_control.stop_process(pid)
        time.sleep(2.2)
        room = cluster.create_room()
        room.send_command("close")
        stage.wait_until(
            lambda: node_control.send_request(cluster, f"/v1/rooms/{room.id}")[0] == 404,
            20,
            "the room's deletion",
        )
        process = node_control.start_node(cluster, "coordinator-2")
        time.sleep(4)
    node_control.wait_until_node_is_up(cluster, "coordinator-2", process.pid)
    time.sleep(3)
    later_room = cluster.create_room()
    later_room.send_command("close")
    time.sleep(3)
    omission_count = 0
    for url in cluster.client_urls:
        status, body = node_control.send_request(cluster, f"/v1/events?cursor={cursor}", url=url)
        events = body["events"] if status == 200 else []
        types = [event["type"] for event in events if event["room_id"] == room.id]
        has_later_event = any(event["room_id"] == later_room.id for event in events)
        print(f"stalled={is_stalled}: {url}: status {status}, the room's events: {types}")
        omission_count += has_later_event and "room_closed" not in types
    return omission_count


def check_case(cluster):
    etcd = node_control.EtcdCluster(cluster)
    cluster.api_url = cluster.client_urls[1]
    control_count = count_silent_omissions(cluster, etcd, False)
    for trial_count in range(1, 5):
        if case_count := count_silent_omissions(cluster, etcd, True):
            break
    return stage.Verdict(
        case_count == 0,
        f"in trial {trial_count}, {case_count} of 3 coordinators silently omitted the room's "
        "events "
        f"(control: {control_count})",
        control_count == 0,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 25300)
