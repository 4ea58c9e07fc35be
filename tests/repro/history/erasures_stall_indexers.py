"""The backend erases 512 users, 128 at a time, while the feed holds 200,000 of its 500,000 events.

There is no fault, and the users have no takes. Meanwhile rooms are created and closed. Control: the
same erasures while the feed is empty.

Right (L14, L15, C2): each room is admitted within 1 s, and each command succeeds within 1 s.
"""

import asyncio
import collections
import json
import secrets
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import testbed as testbed_module

EVENT_COUNT = 200_000
ERASURE_COUNT = 512
CONCURRENT_ERASURE_COUNT = 128
CONCURRENT_ROOM_COUNT = 24
SEEKS_PER_ROOM = 10
SONGS_PER_ROOM = 14
MAX_LATENCY_S = 1


async def post_request(testbed, connection, path, body):
    reader, writer = connection
    text = json.dumps(body)
    writer.write(
        f"POST {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(text)}\r\n"
        f"Authorization: Bearer {testbed.api_key}\r\n\r\n{text}".encode()
    )
    head = (await reader.readuntil(b"\r\n\r\n")).lower()
    content = await reader.readexactly(int(head.split(b"content-length:")[1].split(b"\r")[0]))
    return int(head.split()[1]), content


async def run_rooms(testbed, port, event_count):
    """Creates, commands and closes rooms until event_count commands have succeeded."""
    connections = [
        await asyncio.open_connection("127.0.0.1", port)
        for _ in range(SEEKS_PER_ROOM + SONGS_PER_ROOM)
    ]
    while event_count > 0:
        status, room = await post_request(testbed, connections[0], "/v1/rooms", {"seat_count": 2})
        if status != 201:
            await asyncio.sleep(0.05)
            continue
        path = f"/v1/rooms/{json.loads(room)['room_id']}/commands"
        commands = [{"kind": "seek", "frame_index": index} for index in range(SEEKS_PER_ROOM)]
        commands += [
            {
                "kind": "set_song",
                "song": {"id": str(uuid.uuid4()), "track_hash": secrets.token_hex(32)},
            }
            for _ in range(SONGS_PER_ROOM)
        ]
        replies = await asyncio.gather(
            *(
                post_request(testbed, connection, path, command)
                for connection, command in zip(connections, commands)
            )
        )
        replies.append(await post_request(testbed, connections[0], path, {"kind": "close"}))
        event_count -= sum(status == 200 for status, _ in replies)
    for _, writer in connections:
        writer.close()


async def fill_feed(testbed):
    await asyncio.wait_for(
        asyncio.gather(
            *(
                run_rooms(
                    testbed, testbed.api_ports[index % 3], EVENT_COUNT // CONCURRENT_ROOM_COUNT
                )
                for index in range(CONCURRENT_ROOM_COUNT)
            )
        ),
        600,
    )


def measure_requests_during_erasures(testbed):
    """Returns the number of failed or late creations and commands, and the longest latency in s."""
    outcomes = []

    def post_timed_request(path, body):
        start_time = time.monotonic()
        status, response = testbed.call_api("POST", path, body, timeout_s=30)
        outcomes.append((status, time.monotonic() - start_time))
        return status == 201 and response["room_id"]

    def create_and_close_rooms():
        while not outcomes or not erasures[-1].done():
            if room_id := post_timed_request("/v1/rooms", {"seat_count": 2}):
                post_timed_request(f"/v1/rooms/{room_id}/commands", {"kind": "close"})
            time.sleep(0.1)

    with ThreadPoolExecutor(CONCURRENT_ERASURE_COUNT) as pool, ThreadPoolExecutor(4) as room_pool:
        erasures = [
            pool.submit(testbed.call_api, "DELETE", f"/v1/users/{uuid.uuid4()}", timeout_s=30)
            for _ in range(ERASURE_COUNT)
        ]
        for future in [room_pool.submit(create_and_close_rooms) for _ in range(4)]:
            future.result()
    max_latency_s = max(latency_s for _, latency_s in outcomes)
    print(
        f"erasures: {dict(collections.Counter(future.result()[0] for future in erasures))}; "
        f"other requests: {dict(collections.Counter(status for status, _ in outcomes))}, "
        f"longest {max_latency_s:.2f} s"
    )
    return (
        sum(
            status not in (200, 201) or latency_s > MAX_LATENCY_S for status, latency_s in outcomes
        ),
        max_latency_s,
    )


def check_case(testbed):
    control_count, _ = measure_requests_during_erasures(testbed)
    asyncio.run(fill_feed(testbed))
    time.sleep(5)
    count, latency_s = measure_requests_during_erasures(testbed)
    return (
        count == 0,
        f"{count} creations and commands failed or were late, by up to {latency_s:.1f} s",
        control_count == 0,
    )


if __name__ == "__main__":
    testbed_module.run_case(check_case, 12000, up_arguments=["--thread-seat-limit=3000"])
