"""An app on the libcuckoo of f00763d misses 0.5 s of datagrams just as the backend mutes it.

It is unmuted after 2 s, sings for 70 s and leaves. CUCKOO_CLIENT_PREFIX names the install prefix of
that libcuckoo. Right: every frame is saved or given up, and the leave ends the session (S1, K7).
Control: the same mute without the missed datagrams.
"""

import copy
import os
import time
from pathlib import Path

import client_app
import stage


def sing_take(cluster, drops_udp):
    room, link, client_cluster = cluster.create_room(), stage.Link(), copy.copy(cluster)
    client_cluster.prefix = Path(os.environ["CUCKOO_CLIENT_PREFIX"])
    singer = client_app.App(client_cluster, room.create_ticket("ann"), link, tone_hz=440)
    singer.join_room()
    room.play_song()
    time.sleep(2)
    link.drops_udp = drops_udp
    room.send_command("set_muted", user_id="ann", flag=True)
    time.sleep(0.5)
    link.drops_udp = False
    time.sleep(2)
    room.send_command("set_muted", user_id="ann", flag=False)
    time.sleep(70)
    status = singer.leave_room(15)
    return (
        status["end_result"] is not None and status["unsaved_frame_count"] == 0,
        f"{client_app.format_counts(status)}; 15 s after the leave, ENDED: {status['end_result']}",
    )


def check_case(cluster):
    control, case = stage.map_in_parallel(lambda flag: sing_take(cluster, flag), [False, True])
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 21400, uses_proxy=True)
