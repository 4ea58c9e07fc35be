"""The machine of a room's primary is suspended in a take. After the failover, the room seeks.

etcd then loses its data and the other mixers restart, so the stores seal the take. Then the first
primary resumes. Needs root and nft.

Right (O17, S6, A9): the take keeps its timeline, its length and its holes. It accepts the 150
frames that an offline singer sang after the seek and before being muted (K25, S1).
Control: the first primary is killed instead of resumed.
"""

import signal
import subprocess
import time

import fault_cluster
import stage
import wire_client

SEEK_FRAME_INDEX = 500


def describe_take(take):
    return {
        "segments": [segment["sequence"] for segment in take["description"]["segments"]],
        "frame_count": take["frame_count"],
        "stored": fault_cluster.count_stem_frames(take),
        "holes": sum(run["frame_count"] for stem in take["stems"] for run in stem["holes"]),
    }


def drop_packets(cluster, node_id):
    """A suspended machine receives nothing. Returns the name of the nftables table."""
    ports = ",".join(cluster.get_address(node_id, index).split(":")[1] for index in (0, 2))
    table_name = f"outage{cluster.base_port}"
    chain = f"chain input {{ type filter hook input priority 0; th dport {{ {ports} }} drop; }}"
    script = f"table inet {table_name} {{ {chain}; }}"
    subprocess.run(["nft", "-f", "-"], input=script.encode(), check=True)
    return table_name


def run_scenario(cluster, has_trigger):
    cluster.start_cluster()
    room = cluster.open_room()
    phone = room.join_phone("ann", voice=stage.make_voice(30))
    offline_singer = wire_client.HttpMember(room, "ben")
    stage.sleep_until(room.play_song() + 3)
    primary_id = room.get_state()["primary"]
    cluster.processes[primary_id].send_signal(signal.SIGSTOP)
    table_name = drop_packets(cluster, primary_id)
    time.sleep(2)
    seek = fault_cluster.retry_call(
        lambda: room.send_command("seek", frame_index=SEEK_FRAME_INDEX), 20, "the seek"
    )
    time.sleep(5)
    room.send_command("set_muted", user_id="ben", flag=True)
    time.sleep(1)
    phone.process.kill()
    other_ids = [node_id for node_id in cluster.list_node_ids("mixer") if node_id != primary_id]
    cluster.kill_nodes(*other_ids)
    cluster.replace_etcd_cluster()
    for node_id in other_ids:
        cluster.start_node(node_id)
    first = stage.wait_until(lambda: cluster.find_finished_take(room.take_id), 120, "the seal")
    first_length_s = len(room.read_stem("ann")) / stage.SAMPLE_RATE
    subprocess.run(["nft", "delete", "table", "inet", table_name], check=True)
    cluster.processes[primary_id].send_signal(signal.SIGCONT if has_trigger else signal.SIGKILL)
    time.sleep(20)
    last = cluster.find_finished_take(room.take_id)
    last_length_s = len(room.read_stem("ann")) / stage.SAMPLE_RATE
    run = seek["sequence"], SEEK_FRAME_INDEX, [b"\xf8" + bytes(159)] * 150
    upload = offline_singer.send_upload(
        wire_client.encode_upload(first["description"]["number"], [run])
    )
    is_saved = upload.status == 200 and not upload.body["refused_ranges"]
    return is_saved and describe_take(first) == describe_take(last), (
        f"revision {first['revision']}: {describe_take(first)}, WAV of {first_length_s:.0f} s; "
        f"then revision {last['revision']}: {describe_take(last)}, WAV of {last_length_s:.0f} s; "
        f"the upload gets {upload.status} with refused_ranges {upload.body.get('refused_ranges')}"
    )


if __name__ == "__main__":
    fault_cluster.enter_network_namespace()
    fault_cluster.run_control_and_case(run_scenario, 26400)
