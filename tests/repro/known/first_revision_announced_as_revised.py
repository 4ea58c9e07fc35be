"""store-2 is dead, etcd loses its data in a take, and store-0 restarts, so revisions skip numbers.

Right (S7, C15): take_revised is sent only for a take that had an earlier revision.
Control: store-0 does not restart.
"""

import time

import fault_cluster
import wire_client


def run_scenario(cluster, has_trigger):
    cluster.start_cluster()
    room = cluster.open_room()
    singer = wire_client.HttpMember(room, "ann")
    take_number = fault_cluster.begin_take(room)
    time.sleep(3)
    fault_cluster.upload_frames(singer, take_number, 0, 50)
    cluster.kill_nodes(*(["store-2", "store-0"] if has_trigger else ["store-2"]))
    cluster.replace_etcd_cluster()
    if has_trigger:
        cluster.start_node("store-0")
    events, query, deadline = [], "", time.monotonic() + 40
    while time.monotonic() < deadline:
        status, page = cluster.try_api("/v1/events" + query)
        if status == 200:
            events += page["events"]
            query = f"?cursor={page['cursor']}"
        elif status != 503:
            query = ""
        time.sleep(0.5)
    revision = cluster.wait_for_take(room.take_id)["revision"]
    status = cluster.try_api(f"/v1/takes/{room.take_id}?revision=1")[0]
    return "take_revised" not in str(events), (
        f"the only revision is {revision}, revision 1 gets {status}, events: {events}"
    )


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 26400)
