"""Apps on the libcuckoo of f00763d are offline from 2 s before a song's end to 5 s after it.

Their devices have 100 ms of latency each way. CUCKOO_CLIENT_PREFIX names the install prefix of that
libcuckoo. Right: each session ends with OK and abandons no frame (K3, K6). Control: no outage.
"""

import copy
import os
import time
from pathlib import Path

import client_app
import stage


class SplitLink(stage.Link):
    """is_offline applies only to TCP, so that UDP can recover first."""

    def is_flow_dropped(self, flow):
        return self.drops_udp


def sing_take(cluster, is_offline):
    room, link, client_cluster = cluster.create_room(), SplitLink(), copy.copy(cluster)
    client_cluster.prefix = Path(os.environ["CUCKOO_CLIENT_PREFIX"])
    singers = [
        client_app.App(client_cluster, room.create_ticket(user_id), link, tone_hz=440).join_room()
        for user_id in ("ann", "bob", "cat")
    ]
    for singer in singers:
        singer.call_device("set_latency", 100, 100)
    room.send_command("set_song", song={"id": "song", "frame_count": 200})
    start_time = room.play_song()
    stage.sleep_until(start_time + 2)
    link.is_offline = link.drops_udp = is_offline
    stage.sleep_until(start_time + 9)
    link.drops_udp = False
    time.sleep(3)
    link.is_offline = False
    room.wait_for_take()
    delay_s = time.monotonic() - start_time - 9
    results = [
        (status["end_result"] and status["end_result"][0], status["abandoned_frame_count"])
        for status in [singer.leave_room(30) for singer in singers]
    ]
    for singer in singers:
        singer.kill_process()
    return all(result == ("OK", 0) for result in results), (
        f"ENDED and abandoned frames: {results}; the take finished after {delay_s:.0f} s"
    )


def check_case(cluster):
    control = sing_take(cluster, False)
    for _ in range(6):  # The race affects about one singer in four.
        case = sing_take(cluster, True)
        if not case[0]:
            break
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 21400, uses_proxy=True)
