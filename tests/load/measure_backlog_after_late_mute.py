"""A singer with an uplink of 100 kbit/s misses 0.6 s of datagrams just as the backend mutes them.

The singer is unmuted after 1 s, sings for 8 s more, and stays in the room after the stop.
Right result: the backlog is then saved at 15 frames a second or more. Commit 3f11dee7 saved 18
to 20. Control: the same without the mute, whose rate varies widely and is only printed.
"""

import contextlib
import time

from measurement import Verdict, run_measurement
from support.app import Device
from support.cluster import Cluster
from support.firewall import run_nft
from support.polling import poll_until
from support.sandbox import Sandbox

MIN_FRAMES_PER_S = 15
# A backlog below this is that of a healthy link.
SMALL_BACKLOG_FRAME_COUNT = 50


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
        start_time, initial_count = time.monotonic(), app.get_status()["saved_frame_count"]
        poll_until(lambda: app.get_status()["unsaved_frame_count"] < SMALL_BACKLOG_FRAME_COUNT)
        saved_count = app.get_status()["saved_frame_count"] - initial_count
        return saved_count / (time.monotonic() - start_time)


def measure(prefix):
    rate, control_rate = (measure_saving_rate(prefix, is_muted) for is_muted in (True, False))
    figure = f"{rate:.0f} frames are saved per second (control: {control_rate:.0f})"
    return Verdict(rate >= MIN_FRAMES_PER_S, figure, control_rate > 0)


if __name__ == "__main__":
    run_measurement(measure)
