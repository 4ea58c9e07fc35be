"""A singer on a lossless link with a round trip of 320 ms is muted for 1 s during a take.

Right: the singer was never offline, so the session ends with OK and abandons no frame (K3, K6).
Control: the same link without the mute. CUCKOO_CLIENT_PREFIX selects another libcuckoo.
"""

import copy
import os
import socket
import time
import types
from pathlib import Path

import client_app
import stage

ONE_WAY_DELAY_S = float(os.environ.get("ONE_WAY_DELAY_S", 0.16))


def delay_proxy_datagrams():
    """Delays each datagram that stage.Proxy forwards, in either direction."""

    class DelayedSocket(socket.socket):
        def sendto(self, *arguments):
            stage.asyncio.get_running_loop().call_later(ONE_WAY_DELAY_S, super().sendto, *arguments)

    stage.socket = types.SimpleNamespace(socket=DelayedSocket, SOCK_DGRAM=socket.SOCK_DGRAM)


def sing_take(cluster, is_muted):
    room, client_cluster = cluster.create_room(), copy.copy(cluster)
    client_cluster.prefix = Path(os.environ.get("CUCKOO_CLIENT_PREFIX", cluster.prefix))
    singer = client_app.App(client_cluster, room.create_ticket("ann"), tone_hz=440).join_room()
    time.sleep(3)
    room.play_song()
    for flag in (True, False, True, False):
        time.sleep(3 if flag else 1)
        if is_muted:
            singer.call_device("set_own_room_mute", flag)
    time.sleep(3)
    status = singer.leave_room(20)
    return (
        status["end_result"] == ("OK", "") and status["abandoned_frame_count"] == 0,
        f"{client_app.format_counts(status)}; 20 s after the leave, ENDED: {status['end_result']}",
    )


def check_case(cluster):
    control, case = stage.map_in_parallel(lambda flag: sing_take(cluster, flag), [False, True])
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    delay_proxy_datagrams()
    stage.run_case(check_case, 21400, uses_proxy=True)
