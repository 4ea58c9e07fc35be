"""etcd has no quorum for 12 s, beginning 3 s before the end of a song of 8 s.

The singer's app is on the libcuckoo of f00763d, whose install prefix CUCKOO_CLIENT_PREFIX names.

Right (C7, C8, K3, S5): the talk after the song is not saved, the take is complete, and the session
ends with OK. Control: no etcd fault.
"""

import copy
import os
import time
from pathlib import Path

import psutil

import client_app
import stage

SONG_FRAME_COUNT = 400
OUTAGE_S = 12


def sing_take(cluster, etcd_pids):
    room, client_cluster = cluster.create_room(), copy.copy(cluster)
    client_cluster.prefix = Path(os.environ["CUCKOO_CLIENT_PREFIX"])
    singer = client_app.App(client_cluster, room.create_ticket("ann"), stage.Link(), tone_hz=440)
    singer.join_room()
    room.send_command("set_song", song={"id": "song", "frame_count": SONG_FRAME_COUNT})
    stage.sleep_until(room.play_song() + SONG_FRAME_COUNT / stage.FRAME_RATE - 3)
    for pid in etcd_pids:
        cluster.pause_process(pid)
    time.sleep(OUTAGE_S if etcd_pids else 0)
    for pid in etcd_pids:
        cluster.resume_process(pid)
    room.wait_for_take()
    status = singer.leave_room(30)
    take = room.wait_for_take()
    talk_count = sum(index >= SONG_FRAME_COUNT for index in room.list_stored_frames("ann"))
    result = status["end_result"] and status["end_result"][0]
    return talk_count == 0 and take["is_complete"] and result == "OK", (
        f"{talk_count} frames of talk are saved; is_complete: {take['is_complete']}; "
        f"ENDED: {result}; {client_app.format_counts(status)}"
    )


def check_case(cluster):
    children = psutil.Process(cluster.processes[0].pid).children()
    etcd_pids = [child.pid for child in children if child.name() == "etcd"]
    control, case = sing_take(cluster, []), sing_take(cluster, etcd_pids[:2])
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 21400, uses_proxy=True)
