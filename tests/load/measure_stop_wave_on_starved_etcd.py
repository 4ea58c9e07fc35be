"""All rooms stop at once while etcd lacks a member and its leader is short of CPU.

Trigger: 4,000 playing rooms, each with a singer and 20 saved frames. One etcd member is killed. The
leader runs for 10 ms in every 310 ms, which keeps the quorum. Every room is then stopped and
closed, with retries. The starvation ends after 60 s. Right result: each take is finished within 30
s of its acknowledged stop, and after the fault every take finishes by itself and has every saved
frame.
Control: the same with the member killed and no starvation.
The singers use only HTTP, so that one machine can hold the rooms.
"""

import asyncio
import base64
import contextlib
import os
import random
import resource
import signal
import threading
import time

from async_api import AsyncApi, map_concurrently
from measurement import Verdict, run_measurement
from support.api import UPLOAD_HEADERS, encode_upload, make_join_request, make_payloads
from support.cluster import Cluster
from support.sandbox import Sandbox

ROOM_COUNT = 4000
MIXER_COUNT = 6
FAULT_DURATION_S = 60
FINISH_LIMIT_S = 30


def make_command(kind, **fields):
    return {"kind": kind, "id": os.urandom(8).hex(), **fields}


def starve_node(cluster, node_id):
    """Stops the process and lets it run in turn, as an oversold host does."""
    end_time = time.monotonic() + FAULT_DURATION_S
    while time.monotonic() < end_time:
        cluster.pause_node(node_id)
        time.sleep(random.uniform(0.15, 0.45))
        cluster.resume_node(node_id)
        time.sleep(0.01)


class Room:
    def __init__(self, api, index):
        self.api, self.index = api, index
        self.frames = make_payloads(20)

    async def start_take(self):
        api, key = self.api, {"Idempotency-Key": f"room-{self.index}"}
        room_id = (await api.call_api("/v1/rooms", {"seat_count": 2}, headers=key))["room_id"]
        self.commands_path = f"/v1/rooms/{room_id}/commands"
        user = {"user_id": f"user-{self.index}"}
        self.ticket = (await api.call_api(f"/v1/rooms/{room_id}/tickets", user))["ticket"]
        join = make_join_request()
        self.instance_id = join["instance_id"]
        self.grant = await api.call_api("/v1/member/join", join, token=self.ticket)
        self.take_number = (await api.call_api(self.commands_path, make_command("play")))[
            "sequence"
        ]
        self.take_path = f"/v1/takes/{room_id}-{self.take_number}"

    async def save_frames_and_leave(self):
        body = encode_upload(self.take_number, 0, self.frames)
        token, headers = self.grant["upload_token"], UPLOAD_HEADERS
        response = await self.api.call_api("/v1/member/uploads", body, token=token, headers=headers)
        if response.get("refused_ranges"):
            raise RuntimeError(f"frames were refused: {response}")
        leave = make_command("leave", flag=True)
        await self.api.call_api("/v1/member/commands", leave, token=self.ticket,
                                headers={"Instance-Id": self.instance_id})

    async def stop_and_close(self):
        await asyncio.sleep(self.index / 2000)
        send_time = time.monotonic()
        await self.api.call_api(self.commands_path, make_command("stop"), timeout_s=200)
        stop_time = time.monotonic()
        self.stop_latency_s = stop_time - send_time
        close = self.api.retry_request(self.commands_path, make_command("close"), timeout_s=200)
        closing = asyncio.ensure_future(close)
        # The stop takes effect within 1 s of its acknowledgement.
        for delay_s in (10, FINISH_LIMIT_S + 1):
            await asyncio.sleep(stop_time + delay_s - time.monotonic())
            self.is_late = not await self.has_all_frames()
            if not self.is_late:
                break
        await closing

    async def has_all_frames(self):
        status, page = await self.api.retry_request(f"{self.take_path}/frames", timeout_s=1)
        frames = page["frames"] if status == 200 else []
        return [base64.b64decode(frame["payload"]) for frame in frames] == self.frames


async def run_rooms(cluster, is_starved):
    api = AsyncApi(cluster)
    rooms = [Room(api, index) for index in range(ROOM_COUNT)]
    await map_concurrently(Room.start_take, rooms, 128)
    await asyncio.sleep(1.5)
    await map_concurrently(Room.save_frames_and_leave, rooms, 128)
    leader = cluster.wait_for_etcd_leader()
    cluster.stop_node("etcd-1" if leader == "etcd-0" else "etcd-0", signal.SIGKILL)
    await asyncio.sleep(1)
    if is_starved:
        threading.Thread(target=starve_node, args=(cluster, leader), daemon=True).start()
    await map_concurrently(Room.stop_and_close, rooms, ROOM_COUNT)
    unread_rooms = rooms
    for _ in range(30):
        results = await map_concurrently(Room.has_all_frames, unread_rooms, 64)
        unread_rooms = [room for room, is_read in zip(unread_rooms, results) if not is_read]
        if not unread_rooms:
            break
        await asyncio.sleep(2)
    late_count = sum(room.is_late for room in rooms)
    latencies_s = sorted(room.stop_latency_s for room in rooms)
    figure = (
        f"{late_count} of {ROOM_COUNT} takes unreadable {FINISH_LIMIT_S} s after their stop, "
        f"{len(unread_rooms)} never read back; stop latency p50 "
        f"{latencies_s[ROOM_COUNT // 2]:.1f} s, max {latencies_s[-1]:.1f} s"
    )
    print(f"starved={is_starved}: {figure}")
    return late_count == 0 and not unread_rooms, figure


def run_cluster(prefix, is_starved):
    settings = {"thread_seat_limit": 4 * ROOM_COUNT // MIXER_COUNT, "extra_silence_timeout_s": 900}
    with contextlib.closing(Sandbox(prefix, is_on_disk=True)) as sandbox:
        cluster = Cluster(sandbox)
        cluster.settings["mixer"] = settings
        cluster.start(3, 3, MIXER_COUNT, 3)
        return asyncio.run(run_rooms(cluster, is_starved))


def measure(prefix):
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    is_control_correct, _ = run_cluster(prefix, False)
    return Verdict(*run_cluster(prefix, True), is_control_correct)


if __name__ == "__main__":
    run_measurement(measure)
