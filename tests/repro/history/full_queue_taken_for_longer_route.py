"""A singer's uplink slows to 88 kbit/s in a song, and loses only what overflows its queue.

Trigger: the queue holds 1,100 bytes (100 ms).
Expected (K17): the live bitrate drops to fit the link, and never stays above 175 kbit/s.
Control: the median singer behind a queue of 8,000 bytes, where the fault is rare.
"""

import time

from link_proxy import LinkProxy
from testbed import run_case

UPLINK_KBIT_S = 88
QUEUE_BYTES = [1100] * 12 + [8000] * 6
MEASUREMENT_S = 8


def check_case(testbed):
    devices = [f"singer-{index}" for index in range(len(QUEUE_BYTES))]
    proxy = LinkProxy(testbed, devices)
    for device in devices:
        proxy.set_link(device, delay_ms=15)
        room_id = testbed.create_room()
        testbed.join_phone(room_id, device)
        testbed.send_command(room_id, "play")
    time.sleep(4)
    for device, queue_bytes in zip(devices, QUEUE_BYTES):
        proxy.set_link(device, ["up"], delay_ms=15, kbit_s=UPLINK_KBIT_S, queue_bytes=queue_bytes)
    time.sleep(12)
    for device in devices:
        proxy.take_sizes(device, "up")
    time.sleep(MEASUREMENT_S)
    rates = {queue_bytes: [] for queue_bytes in QUEUE_BYTES}
    for device, queue_bytes in zip(devices, QUEUE_BYTES):
        rates[queue_bytes].append(sum(proxy.take_sizes(device, "up")) // (125 * MEASUREMENT_S))
    case_rates, control_rates = map(sorted, rates.values())
    return (
        case_rates[-1] <= 1.25 * UPLINK_KBIT_S,
        f"12 s to 20 s after the change, singers send {case_rates} kbit/s into {UPLINK_KBIT_S} "
        f"(control: {control_rates})",
        control_rates[len(control_rates) // 2] <= 1.25 * UPLINK_KBIT_S,
    )


if __name__ == "__main__":
    run_case(check_case, 10000, up_arguments=["--thread-seat-limit=400"])
