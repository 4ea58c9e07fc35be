"""Only the primary crashes, between a seek's commit and its announcement. etcd's responses to the
standbys are then held for 0.9 s.

In one case, the first standby has just consented, and its reply is lost. In the other, the primary
has reached no standby, and has recorded that. nftables drops those packets, so the script needs
root. It runs in a network namespace of its own, on 300 ports.

Right: the singer on libcuckoo hears of the seek before it reaches the position left. Control: the
primary crashes before it asks for consent, with the same stall of etcd.
"""

import contextlib
import subprocess
import threading
import time

import client_app
import deployment
import fault_cluster
import stage

ETCD_STALL_S = 0.9
CRASH_POINTS = ["before consent", "after consent", "with no standby reached"]


@contextlib.contextmanager
def drop_packets(table_name, matches):
    rules = "".join(f"{match} drop\n" for match in matches)
    table = (
        f"table inet {table_name} "
        f"{{\nchain input {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    yield
    subprocess.run(["nft", "delete", "table", "inet", table_name], check=True)


def run_scenario(cluster, crash_point):
    proxies = {f"mixer-{index}": cluster.insert_etcd_proxy(f"mixer-{index}") for index in range(3)}
    cluster.start_cluster()
    room = cluster.open_room()
    singer = client_app.join_app(room, "ann", tone_hz=400)
    stage.sleep_until(room.play_song() + 3)
    state = room.get_state()
    standby_ports = [cluster.get_address(node_id, 0).split(":")[1] for node_id in state["standbys"]]
    # The packets to drop, and the number of the primary's write whose response is held.
    matches, held_write_number = {
        "before consent": ([], 1),
        "after consent": ([f"tcp sport {standby_ports[0]}"], None),
        "with no standby reached": ([f"tcp dport {port}" for port in standby_ports], 2),
    }[crash_point]
    primary_proxy, writes, has_last_write = proxies.pop(state["primary"]), [], threading.Event()

    def observe_request(data):
        if room.id.encode() in data and len(data) > 300:
            writes.append(data)
            if len(writes) == held_write_number:
                primary_proxy.forwards_responses.clear()
            if len(writes) == (held_write_number or 1):
                has_last_write.set()

    def send_seek():
        with contextlib.suppress(stage.ApiError):
            room.send_command("seek", frame_index=5000)

    primary_proxy.on_request = observe_request
    with drop_packets(f"cut{cluster.base_port}", matches):
        threading.Thread(target=send_seek, daemon=True).start()
        if not has_last_write.wait(5):
            raise TimeoutError("the primary did not write the seek within 5 s")
        time.sleep(0.03)
        for proxy in proxies.values():
            proxy.forwards_responses.clear()
        cluster.kill_nodes(state["primary"])
        crash_time = time.monotonic()
    stage.sleep_until(crash_time + ETCD_STALL_S)
    for proxy in proxies.values():
        proxy.forwards_responses.set()
    time.sleep(5)
    seeks = [event for event in singer.call_device("get_events") if event["command"] == "SEEK"]
    if not seeks:
        raise RuntimeError("the singer got no seek")
    recording = singer.get_recording()
    position = (
        recording.positions[recording.times < seeks[0]["time"] - 0.1][-1] + stage.SAMPLE_RATE // 10
    )
    notice_s = (seeks[0]["position_left"] - position) / stage.SAMPLE_RATE
    return notice_s > 0, (
        f"crash {crash_point}: announced {abs(notice_s):.2f} s "
        f"{'before' if notice_s > 0 else 'after'} "
        "its position"
    )


def check_case(prefix, base_port):
    def run_on_own_cluster(index):
        with fault_cluster.FaultCluster(prefix, base_port + 100 * index) as cluster:
            return run_scenario(cluster, CRASH_POINTS[index])

    return fault_cluster.make_verdict(*stage.map_in_parallel(run_on_own_cluster, range(3)))


if __name__ == "__main__":
    fault_cluster.enter_network_namespace()
    deployment.run_script(check_case, 20600)
