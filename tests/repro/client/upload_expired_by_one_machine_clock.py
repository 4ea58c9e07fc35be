"""One of three machines, which runs mixer-0, coordinator-0 and store-0, is 10 days behind.

A singer joins a room of mixer-0 through coordinator-0, and sings 5 s offline. The machine's clock
is then corrected, so every clock is right when the phone uploads, a minute after the take.
The right time is the host's plus 10 days, so that the certificates are valid on all nodes.

Right: the frames are saved. Control: the singer joins through coordinator-1.
"""

import os
import time

import client_app
import process_faults
import stage

TRUE_OFFSET_S = 10 * process_faults.DAY_S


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


def check_case(cluster):
    process_faults.preload_fault_library(cluster)
    for role in ("coordinator", "store", "mixer"):
        for index in (1, 2):
            process_faults.restart_node(cluster, f"{role}-{index}", TRUE_OFFSET_S)
    cluster.api_url = cluster.client_urls[1]
    rooms = [create_room_on_first_mixer(cluster) for _ in range(2)]
    os.environ["CLOCK_OFFSET_S"] = str(TRUE_OFFSET_S)
    stage.map_in_parallel(lambda index: sing_offline(cluster, rooms[index], index), [0, 1])
    for role in ("coordinator", "store", "mixer"):
        process_faults.restart_node(cluster, f"{role}-0", TRUE_OFFSET_S)
    os.environ["CLOCK_OFFSET_S"] = str(TRUE_OFFSET_S)
    case, control = stage.map_in_parallel(
        lambda name: process_faults.upload_spool(cluster, cluster.directory / name, 15000),
        ["phone-0", "phone-1"],
    )
    print(f"control: {control}")
    return stage.Verdict(case["result"] == "OK", f"upload: {case}", control["result"] == "OK")


if __name__ == "__main__":
    stage.run_case(check_case, 21500, uses_proxy=True)
