"""The backend erases 512 users, 128 at a time, while the feed holds 200,000 of its 500,000 events.

There is no fault, and the users have no takes. Meanwhile rooms are created and closed.
Right result: each room is admitted within 1 s, and each command succeeds within 1 s.
Control: the same erasures while the feed is empty.
"""

import asyncio
import collections
import contextlib
import secrets
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from async_api import AsyncApi
from measurement import Verdict, run_measurement
from testbed import Testbed

EVENT_COUNT = 200_000
ERASURE_COUNT = 512
CONCURRENT_ERASURE_COUNT = 128
CONCURRENT_ROOM_COUNT = 24
SEEKS_PER_ROOM = 10
SONGS_PER_ROOM = 14
MAX_LATENCY_S = 1


async def run_rooms(api, event_count):
    """Creates, commands and closes rooms until event_count commands have succeeded."""
    while event_count > 0:
        room = await api.call_api("/v1/rooms", {"seat_count": 2})
        path = f"/v1/rooms/{room['room_id']}/commands"
        songs = [{"id": str(uuid.uuid4()), "track_hash": secrets.token_hex(32)}
                 for _ in range(SONGS_PER_ROOM)]
        commands = [{"kind": "seek", "frame_index": index} for index in range(SEEKS_PER_ROOM)]
        commands += [{"kind": "set_song", "song": song} for song in songs]
        replies = await asyncio.gather(*(api.send_request(path, command) for command in commands))
        replies.append(await api.send_request(path, {"kind": "close"}))
        event_count -= sum(status == 200 for status, _ in replies)


async def fill_feed(testbed):
    api = AsyncApi(testbed)
    await asyncio.gather(*(run_rooms(api, EVENT_COUNT // CONCURRENT_ROOM_COUNT)
                           for _ in range(CONCURRENT_ROOM_COUNT)))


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


def measure(prefix):
    with contextlib.closing(Testbed(prefix)) as testbed:
        testbed.settings["mixer"]["thread_seat_limit"] = 3000
        testbed.start(etcd_count=3, coordinator_count=3)
        control_count, _ = measure_requests_during_erasures(testbed)
        asyncio.run(fill_feed(testbed))
        time.sleep(5)
        count, latency_s = measure_requests_during_erasures(testbed)
    figure = f"{count} creations and commands failed or were late, by up to {latency_s:.1f} s"
    return Verdict(count == 0, figure, control_count == 0)


if __name__ == "__main__":
    run_measurement(measure)
