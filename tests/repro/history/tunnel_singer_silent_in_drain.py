"""A singer whose UDP is blocked sings through TLS tunnels, with a round trip of 170 ms.

As in a rolling upgrade of 6 mixers, one has just restarted, and then the room's primary gets
SIGTERM. Control: SIGKILL of the primary. Needs root, for a private network namespace.

Right (B7, O6, O19): the other singer's gap in her voice is at most 300 ms.
"""

import asyncio
import contextlib
import functools
import signal
import subprocess
import threading
import time

import large_testbed
from testbed import wait_until

ROUND_TRIP_S = 0.17
PROXY_PORT_OFFSET = 1000
MAX_GAP_MS = 300
DRAIN_COUNT = 3
IDLE_ROOM_COUNT = 40


async def copy_with_delay(reader, writer):
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(65536):
            loop.call_later(
                ROUND_TRIP_S / 2, lambda data=data: writer.is_closing() or writer.write(data)
            )
    loop.call_later(ROUND_TRIP_S / 2, writer.close)


async def serve_connection(port, reader, writer):
    await asyncio.sleep(ROUND_TRIP_S)  # TCP's handshake.
    try:
        mixer_reader, mixer_writer = await asyncio.open_connection("127.0.0.1", port)
    except OSError:
        return writer.close()
    await asyncio.gather(
        copy_with_delay(reader, mixer_writer), copy_with_delay(mixer_reader, writer)
    )


def delay_tunnels(testbed):
    """Restarts each mixer with the address of a delaying proxy as its tunnel_advertise."""
    loop = asyncio.new_event_loop()
    for name in testbed.list_nodes("mixer"):
        port = testbed.ports[name][-1]
        loop.run_until_complete(
            asyncio.start_server(
                functools.partial(serve_connection, port), "127.0.0.1", port + PROXY_PORT_OFFSET
            )
        )
        testbed.stop_node(name, signal.SIGINT)
        with open(testbed.data_directory / name / "node.toml", "a") as file:
            file.write(f'\ntunnel_advertise = ["127.0.0.1:{port + PROXY_PORT_OFFSET}"]\n')
        testbed.start_node(name)
    threading.Thread(target=loop.run_forever, daemon=True).start()
    wait_until(testbed.is_healthy, 60, "every node to be up")


def measure_failover(testbed, signal_number):
    """Returns the gap in ms in a new room. The stopped mixer is restarted by the next call."""
    room_id = testbed.create_room()
    singer, listener = (
        testbed.join_phone(room_id, user_id, slot=slot)
        for slot, user_id in enumerate(["ana", "ben"])
    )
    testbed.send_command(room_id, "play")
    time.sleep(2)
    for name in testbed.list_nodes("mixer"):
        if testbed.nodes[name].poll() is not None:
            testbed.start_node(name)
    wait_until(testbed.is_healthy, 60, "every node to be up")
    time.sleep(5)
    if singer.get_status()["transport"] == listener.get_status()["transport"]:
        raise RuntimeError("the singer and the listener use the same transport")
    room = testbed.require_api("GET", f"/v1/rooms/{room_id}")
    start_time = time.monotonic()
    testbed.stop_node(room["primary"], signal_number)
    time.sleep(4)
    gap_ms = large_testbed.measure_gap_ms(listener, 0, start_time, time.monotonic() - 0.5)
    successor = testbed.require_api("GET", f"/v1/rooms/{room_id}")["primary"]
    print(
        f"{signal_number.name} of {room['primary']}, with the standbys {room['standbys']}: "
        f"moved to {successor}, gap of {gap_ms} ms"
    )
    testbed.send_command(room_id, "close")
    wait_until(lambda: not singer.is_running() and not listener.is_running(), 30, "phones to exit")
    return gap_ms


def check_case(testbed):
    delay_tunnels(testbed)
    subprocess.run(
        [
            "nft",
            "add rule inet faults input meta l4proto udp "
            f"meta mark {testbed.get_group('ana')} drop",
        ],
        check=True,
    )
    time.sleep(2)
    control_gap_ms = measure_failover(testbed, signal.SIGKILL)
    for _ in range(IDLE_ROOM_COUNT):
        testbed.create_room(seat_count=2)
    gaps_ms = [measure_failover(testbed, signal.SIGTERM) for _ in range(DRAIN_COUNT)]
    return (
        max(gaps_ms) <= MAX_GAP_MS,
        f"drains gave gaps of {gaps_ms} ms, and a crash {control_gap_ms} ms",
        control_gap_ms <= MAX_GAP_MS,
    )


if __name__ == "__main__":
    large_testbed.run_case(check_case, 12000, mixers=6, up_arguments=["--thread-seat-limit=120"])
