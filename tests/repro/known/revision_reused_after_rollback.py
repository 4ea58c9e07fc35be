"""While store-2 is down and store-0 is cut off from etcd, a late upload makes revision 2.

It is read. The mixers, store-0 and store-1 then crash. All restart except store-1, which the
operator drains. store-0 has its disk from a few seconds earlier. The singer uploads other frames.

Right: no read returns revision 1 as the newest, and revision 2 keeps its content. Control: store-0
loses no write.
"""

import time

import fault_cluster
import hidden_rollback
import stage
import wire_client


def run_scenario(cluster, has_trigger):
    etcd_proxy = cluster.insert_etcd_proxy("store-0")
    cluster.start_cluster()
    room = cluster.open_room()
    singer = wire_client.HttpMember(room, "ann")
    take_number = fault_cluster.begin_take(room)
    time.sleep(5)
    fault_cluster.upload_frames(singer, take_number, 0, 50)
    fault_cluster.end_take(singer)
    room.wait_for_take()
    time.sleep(2)

    def get_revision():
        return (cluster.find_finished_take(room.take_id) or {}).get("revision", 0)

    def describe_second_revision():
        stem = cluster.call_api(f"/v1/takes/{room.take_id}?revision=2")["stems"][0]
        return f"{stem['frame_count']} frames (sha256 {stem['sha256'][:8]})"

    with hidden_rollback.lose_writes(cluster, has_trigger, etcd_proxy):
        fault_cluster.upload_frames(singer, take_number, 50, 100)
        stage.wait_until(lambda: get_revision() == 2, 30, "revision 2")
        first_content = describe_second_revision()
        mixer_ids = cluster.list_node_ids("mixer")
        cluster.kill_nodes(*mixer_ids)
    for mixer_id in mixer_ids:
        cluster.start_node(mixer_id)
    stage.poll_until(lambda: cluster.run_cli("node", "drain", "store-1")[0] == 0, 40, 2)
    if not (revision := stage.poll_until(get_revision, 30, 0.5)):
        return True, "the take is unavailable while store-1 is down"
    fault_cluster.retry_call(
        lambda: fault_cluster.upload_frames(singer, take_number, 150, 30), 30, "the last upload"
    )
    stage.wait_until(lambda: get_revision() > revision, 40, "the next revision")
    second_content = describe_second_revision()
    return revision >= 2 and first_content == second_content, (
        f"after revision 2 was read, the newest revision was {revision} (interval "
        f"{cluster.rollback_s:.1f} s); revision 2 had {first_content}, then {second_content}"
    )


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 20400)
