"""A store's disk is replaced in a cluster that holds TAKE_COUNT takes.

Trigger: the rooms have open takes, and one singer's frames are saved, during the rebuild.
Expected (O10, S11): the store is `up` within REBUILD_TIMEOUT_S.
Control: the same replacement, of the same store, while no take is open.
"""

import json
import shutil
import signal
import time

from deployment import Deployment, map_in_parallel, poll_until, run_script
from stage import Verdict, make_voice, write_wav

ROOM_COUNT = 150
TAKE_COUNT = 18000
REBUILD_TIMEOUT_S = 150
STORE_ID = "store-2"


def send_command(cluster, room_id, kind, **fields):
    path = f"/v1/rooms/{room_id}/commands"
    poll_until(lambda: cluster.try_api(path, {"kind": kind, **fields})[0] == 200, 20, 0.5)


def count_map_updates(cluster):
    output = cluster.run_etcdctl("get", "", "--prefix", "--keys-only").stdout
    [key] = [key for key in output.split() if key.endswith(b"placement")]
    output = cluster.run_etcdctl("get", key.decode(), "--write-out=json").stdout
    return json.loads(output)["kvs"][0]["version"]


def replace_disk(cluster):
    """Returns whether the store was rebuilt in time, and the measurements."""
    cluster.stop_node(STORE_ID, signal.SIGKILL)
    shutil.rmtree(cluster.get_data_directory(STORE_ID))
    update_count, start_time = count_map_updates(cluster), time.monotonic()
    cluster.start_node(STORE_ID)
    time.sleep(3)
    is_up = poll_until(
        lambda: cluster.get_node_states().get(STORE_ID) == "up", REBUILD_TIMEOUT_S, 1)
    metrics = cluster.get_metrics(STORE_ID)
    figure = (
        f"{cluster.get_node_states().get(STORE_ID)} after {time.monotonic() - start_time:.0f} s, "
        f"trust {metrics['cuckoo_store_trust']:.0f}, "
        f"{metrics['cuckoo_store_incomplete_takes']:.0f} incomplete takes, "
        f"{count_map_updates(cluster) - update_count} updates of the placement map")
    print(figure)
    return is_up, figure


def check_case(prefix, base_port):
    with Deployment(prefix, base_port, settings={"mixer": {"thread_seat_limit": 2000}}) as cluster:
        cluster.start_cluster()
        room_ids = [cluster.create_room(2) for _ in range(ROOM_COUNT)]

        def record_empty_takes(room_id):
            send_command(cluster, room_id, "set_song", song={"id": "song", "frame_count": 30000})
            for _ in range(TAKE_COUNT // ROOM_COUNT):
                for kind in ("play", "stop"):
                    send_command(cluster, room_id, kind)
                    time.sleep(0.35)

        map_in_parallel(record_empty_takes, room_ids)
        time.sleep(5)
        print(f"{TAKE_COUNT} takes are recorded")
        control = replace_disk(cluster)
        write_wav(cluster.voice_path, make_voice(REBUILD_TIMEOUT_S + 30))
        for room_id in (min(room_ids), max(room_ids)):
            cluster.join_singers(room_id, [f"singer-{room_id}"])
        for room_id in room_ids:
            send_command(cluster, room_id, "play")
        time.sleep(3)
        case = replace_disk(cluster)
        for room_id in room_ids:
            send_command(cluster, room_id, "stop")
        stop_time = time.monotonic()
        cluster.wait_for_nodes()
        return Verdict(
            case[0],
            f"{case[1]}; up {time.monotonic() - stop_time:.0f} s after every take was stopped "
            f"(control: {control[1]})",
            control[0])


if __name__ == "__main__":
    run_script(check_case, 20600)
