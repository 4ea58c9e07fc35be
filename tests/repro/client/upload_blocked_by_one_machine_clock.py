"""coordinator-0, store-0 and all mixers, which outvote a single clock, are 10 days ahead.

A singer joins a room of mixer-0 through coordinator-0, and sings 5 s offline. Those clocks
are then corrected, so every clock is right when the phone uploads, a minute after the take.

Right: the frames are saved. Control: the singer joins through coordinator-1.
"""

import os
import time

import client_app
import process_faults
import stage

CLOCK_ERROR_S = int(os.environ.get("CLOCK_ERROR_S", 10 * process_faults.DAY_S))
MIXER_IDS = ("mixer-0", "mixer-1", "mixer-2")
NODE_IDS = ("coordinator-0", "store-0", *MIXER_IDS)


def create_room_on_first_mixer(cluster):
    for _ in range(40):
        room = cluster.create_room()
        if room.get_state()["primary"] == "mixer-0":
            return room
        time.sleep(0.3)
    raise RuntimeError("mixer-0 admitted no room")


def sing_offline(cluster, room, coordinator_index):
    link = stage.Link()
    client_app.join_app(room, "friend", role="listener")
    singer = client_app.join_app(
        room,
        "singer",
        voice=stage.make_voice(8),
        link=link,
        urls=[cluster.client_urls[coordinator_index]],
        spool_directory=cluster.directory / f"phone-{coordinator_index}",
    )
    stage.sleep_until(room.play_song() + 1)
    link.is_offline = True
    time.sleep(5)
    singer.call_device("destroy_client")
    room.send_command("stop")
    room.wait_for_take()


def has_saved_frames(outcome):
    return outcome["result"] == "OK" and outcome["saved_frame_count"] > 200


def persist_proxy_address(cluster, mixer_id):
    """Keeps mixer_id behind the proxy through its restarts."""
    path = cluster.data_directory / mixer_id / "node.toml"
    address = next(process.args[-1] for process in cluster.processes if str(path) in process.args)
    lines = [line for line in path.read_text().splitlines() if "media_advertise" not in line]
    path.write_text("\n".join([f'media_advertise = ["{address}"]', *lines]))


def check_case(cluster):
    for mixer_id in MIXER_IDS:
        persist_proxy_address(cluster, mixer_id)
    process_faults.preload_fault_library(cluster)
    cluster.api_url = cluster.client_urls[1]
    for node_id in NODE_IDS:
        process_faults.restart_node(cluster, node_id, CLOCK_ERROR_S)
    # Only coordinator-0 issues tickets that have not expired by its own clock.
    cluster.api_url = cluster.client_urls[0]
    rooms = [create_room_on_first_mixer(cluster) for _ in range(2)]
    stage.map_in_parallel(lambda index: sing_offline(cluster, rooms[index], index), [0, 1])
    cluster.api_url = cluster.client_urls[1]
    for node_id in NODE_IDS:
        process_faults.restart_node(cluster, node_id)
    case, control = stage.map_in_parallel(
        lambda name: process_faults.upload_spool(cluster, cluster.directory / name, 30000),
        ["phone-0", "phone-1"],
    )
    print(f"control: {control}")
    return stage.Verdict(has_saved_frames(case), f"upload: {case}", has_saved_frames(control))


if __name__ == "__main__":
    stage.run_case(check_case, 21500, uses_proxy=True)
