"""A partition separates the primary from one of two singers for 15 s. Both reach both standbys.

The script runs in a network namespace of its own, where nftables drops the UDP and TCP traffic
between a singer and the primary's media port. It needs root, unshare, ip and nft.

Right: each singer misses the other's voice for at most 300 ms. Control: the partition separates
the primary from both singers.
"""

import os
import time
import tomllib

import room_support
import stage

PARTITION_S = 15
MAX_GAP_MS = 300
TONES_HZ = (450, 1000)
GROUP_IDS = (61001, 61002)  # The firewall tells the singers' sockets apart by these.

stage.Device.set_group_id = lambda _device, group_id: os.setgid(group_id)


def join_singer(room, group_id, tone_hz):
    phone = stage.Phone(room.cluster, room.create_ticket(f"user-{group_id}"), {"tone_hz": tone_hz})
    phone.call_device("set_group_id", group_id)
    phone.call_device("start_client")
    stage.wait_until(lambda: phone.get_status()["is_connected"], 20, "the singer to connect")
    return phone


def measure_gap_ms(cluster, cut_group_ids):
    room = cluster.create_room()
    phones = [join_singer(room, *arguments) for arguments in zip(GROUP_IDS, TONES_HZ)]
    stage.sleep_until(room.play_song() + 2)
    primary = room.get_state()["primary"]
    config = tomllib.loads((cluster.data_directory / primary / "node.toml").read_text())
    port = config["media_listen"][0].rsplit(":", 1)[1]
    start_time = time.monotonic()
    room_support.run_nft(
        f"""table inet partition {{
        chain mark_flows {{
            type filter hook output priority 0;
            meta skgid {set(cut_group_ids)} meta l4proto {{udp, tcp}} th dport {port} ct mark set 1
        }}
        chain drop_flows {{
            type filter hook input priority 0;
            ct mark 1 drop
        }}
    }}"""
    )
    time.sleep(PARTITION_S)
    end_time, final_primary = time.monotonic(), room.get_state()["primary"]
    room_support.run_nft("delete table inet partition")
    gaps_ms = [
        room_support.measure_longest_silence_ms(
            phone.get_recording(), tone_hz, start_time, end_time
        )
        for phone, tone_hz in zip(phones, reversed(TONES_HZ))
    ]
    print(f"{len(cut_group_ids)} cut off from {primary}: gaps {gaps_ms} ms; now on {final_primary}")
    for phone in phones:
        phone.process.kill()
    return max(gaps_ms)


def check_case(cluster):
    control_gap_ms = measure_gap_ms(cluster, GROUP_IDS)
    gap_ms = measure_gap_ms(cluster, GROUP_IDS[:1])
    return stage.Verdict(
        gap_ms <= MAX_GAP_MS,
        f"the gap is {gap_ms} ms with one singer cut off, and {control_gap_ms} ms with both",
        control_gap_ms <= MAX_GAP_MS,
    )


if __name__ == "__main__":
    room_support.enter_network_namespace()
    stage.run_case(check_case, 15500)
