"""A singer with an uplink of 100 kbit/s misses 0.6 s of datagrams just as the backend mutes them.

The singer is unmuted after 1 s, sings for 8 s more, and stays in the room after the stop.
Right result: the backlog then shrinks at least half as fast as in the control, which has no mute.
"""

import contextlib
import time

from measurement import Verdict, run_measurement
from support.app import Device
from support.cluster import Cluster
from support.firewall import run_nft
from support.sandbox import Sandbox

MEASUREMENT_S = 10


def limit_uplink(sandbox, name):
    """Queues the packets of the process with that name. The others bypass the class."""
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 100kbit",
        "qdisc add dev lo parent 1:1 bfifo limit 10000",
    ):
        sandbox.check_command("tc", *command.split())
    group_id = sandbox.firewall.get_group_id(name)
    run_nft([f"add rule inet faults output meta skgid {group_id} meta priority set 1:1"])
    sandbox.check_command("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1)


def measure_saving_rate(prefix, is_muted):
    """Returns the frames that are saved per second after the stop."""
    with contextlib.closing(Sandbox(prefix)) as sandbox:
        cluster = Cluster(sandbox).start()
        room, device = cluster.create_room(), Device(cluster)
        limit_uplink(sandbox, device.name)
        app = device.join_room(room)
        room.start_take()
        time.sleep(3)
        cut_id = sandbox.firewall.cut_client(device.name, "udp")
        if is_muted:
            room.send_command("set_muted", user_id=device.name, flag=True)
        time.sleep(0.6)
        sandbox.firewall.restore_links(cut_id)
        time.sleep(1)
        if is_muted:
            room.send_command("set_muted", user_id=device.name, flag=False)
        time.sleep(8.6)
        room.send_command("stop")
        initial_count = app.get_status()["saved_frame_count"]
        time.sleep(MEASUREMENT_S)
        return (app.get_status()["saved_frame_count"] - initial_count) / MEASUREMENT_S


def measure(prefix):
    rate, control_rate = (measure_saving_rate(prefix, is_muted) for is_muted in (True, False))
    figure = f"{rate:.0f} frames are saved per second (control: {control_rate:.0f})"
    return Verdict(rate >= control_rate / 2, figure, control_rate > 0)


if __name__ == "__main__":
    run_measurement(measure)
