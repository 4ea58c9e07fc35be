"""A singer with an uplink of 100 kbit/s misses 0.6 s of datagrams just as the backend mutes them.

The singer is unmuted after 1 s, sings for 8 s more, and stays in the room after the stop.
Right result: the take is complete within 100 s of the stop. Control: the same without the mute.
"""

import contextlib
import time

from measurement import Verdict, run_measurement
from support.app import Device
from support.cluster import Cluster
from support.polling import poll_until
from support.sandbox import Sandbox

TIMEOUT_S = 100


def limit_uplink(sandbox, name):
    """Queues the packets that have the process's mark. The others bypass the classes."""
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 100kbit",
        "qdisc add dev lo parent 1:1 bfifo limit 10000",
        f"filter add dev lo parent 1: handle {sandbox.firewall.get_group_id(name)} fw flowid 1:1",
    ):
        sandbox.check_command("tc", *command.split())
    sandbox.check_command("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1)


def measure_saving(prefix, is_muted):
    """Returns whether the take is complete in time, and a description."""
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
        unsaved_counts = []

        def is_take_complete():
            unsaved_counts.append(app.get_status()["unsaved_frame_count"])
            return cluster.api.call("GET", f"/v1/takes/{room.take_id}").get("is_complete")

        is_complete = poll_until(is_take_complete, TIMEOUT_S, 10)
        return is_complete, f"unsaved frames every 10 s: {unsaved_counts}"


def measure(prefix):
    is_correct, figure = measure_saving(prefix, True)
    is_control_correct, control_figure = measure_saving(prefix, False)
    return Verdict(is_correct, f"{figure} (control: {control_figure})", is_control_correct)


if __name__ == "__main__":
    run_measurement(measure)
