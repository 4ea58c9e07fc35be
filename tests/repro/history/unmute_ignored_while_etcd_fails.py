"""A singer is offline over the stop and the seal. The backend mutes that user, and then unmutes.

Trigger: for the unmute, etcd answers after 400 ms (within C3). It is unreachable for 25 s from just
after the response. The app comes back online during that outage, 8 s after the response.
Expected (S1, K25): the 8 s that were sung after the acknowledged unmute are in the take.
Control: the same outage after an unmute on a fast etcd.
"""

import logging
import time

from mute_ignored_while_etcd_fails import ETCD_LATENCY_S, EtcdProxy
from testbed import poll_until, run_case, wait_until

MIN_FRAME_COUNT = 350


def count_unmuted_frames(testbed, proxy, latency_s):
    """Returns the number of stored frames from after the unmute."""
    wait_until(testbed.is_healthy, 90, "every node to be up")
    room_id, user_id = testbed.create_room(), f"ann-{latency_s}"
    singer = testbed.join_phone(room_id, user_id)
    take_id = f"{room_id}-{testbed.send_command(room_id, 'play')['sequence']}"
    time.sleep(3)
    cut_id = testbed.cut_links([singer.device], testbed.list_nodes())
    testbed.send_command(room_id, "stop")
    testbed.wait_for_take(take_id)
    testbed.send_command(room_id, "set_muted", user_id=user_id, flag=True)
    proxy.latency_s = latency_s
    time.sleep(2)
    event = testbed.send_command(room_id, "set_muted", user_id=user_id, flag=False)
    for name in testbed.list_nodes("etcd"):
        testbed.stop_node(name)
    proxy.latency_s = 0
    time.sleep(8)
    testbed.restore_links(cut_id)
    time.sleep(17)
    for name in testbed.list_nodes("etcd"):
        testbed.start_node(name)
    poll_until(lambda: (testbed.wait_for_take(take_id) or {}).get("is_complete"), 60, 1)
    take = testbed.wait_for_take(take_id)
    first_index = event["tick"] - take["description"]["segments"][0]["start_tick"]
    ranges = take["stems"][0]["ranges"]
    print(f"latency_s={latency_s}: unmute at {first_index}, {ranges}, {singer.get_status()}")
    singer.send_line("leave_room")
    return sum(
        run["first_frame_index"] + offset >= first_index
        for run in ranges
        for offset in range(run["frame_count"])
    )


def check_case(testbed):
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    proxy = EtcdProxy(testbed)
    count = count_unmuted_frames(testbed, proxy, ETCD_LATENCY_S)
    control_count = count_unmuted_frames(testbed, proxy, 0)
    figure = f"{count} frames from after the unmute are in the take (control: {control_count})"
    return count >= MIN_FRAME_COUNT, figure, control_count >= MIN_FRAME_COUNT


if __name__ == "__main__":
    run_case(check_case, 10000, up_arguments=["--thread-seat-limit=400"])
