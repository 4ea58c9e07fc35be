"""A backend that opens rooms and sends their commands over HTTP, without audio."""

import asyncio
import collections
import json
import os
import random
import re
import time

ROOM_SIZES, ROOM_SIZE_WEIGHTS = range(2, 9), (30, 24, 18, 11, 8, 4, 5)
SEEKS_PER_ROOM = 4
Call = collections.namedtuple("Call", "kind latency_s status")


class Connection(asyncio.Protocol):
    def __init__(self):
        self.buffer, self.reply, self.is_closed = b"", None, False

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.buffer += data
        head, separator, body = self.buffer.partition(b"\r\n\r\n")
        length = re.search(rb"(?i)content-length: (\d+)", head)
        if separator and len(body) >= (int(length[1]) if length else 0):
            self.buffer = b""
            if self.reply and not self.reply.done():
                self.reply.set_result((int(head[9:12]), body))

    def connection_lost(self, _):
        self.is_closed = True
        if self.reply and not self.reply.done():
            self.reply.set_result((0, b""))


class RoomLoad:
    """calls lists every attempt. Each request goes to a random coordinator, without hedging."""

    def __init__(self, api):
        self.api_key = api.api_key
        self.ports = [int(url.rsplit(":", 1)[1]) for url in api.urls]
        self.idle_connections = collections.defaultdict(list)
        self.calls, self.rooms, self.generators, self.tasks = [], [], [], set()
        self.attempt_count = 5

    async def send_request(self, kind, path, body=None, token=None, headers=""):
        port, loop, start_time = random.choice(self.ports), asyncio.get_running_loop(), time.time()
        pool = self.idle_connections[port]
        while pool and pool[-1].is_closed:
            pool.pop()
        payload = json.dumps(body).encode() if body is not None else b""
        try:
            connection = pool.pop() if pool else (
                await loop.create_connection(Connection, "127.0.0.1", port))[1]
            connection.reply = loop.create_future()
            connection.transport.write(
                f"POST {path} HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\n{headers}"
                f"Authorization: Bearer {token or self.api_key}\r\n"
                f"Content-Length: {len(payload)}\r\n\r\n".encode() + payload)
            status, content = await connection.reply
            pool.append(connection)
        except OSError:
            status, content = 0, b""
        reply = json.loads(content) if content else {}
        self.calls.append(Call(kind, time.time() - start_time, status))
        return status, reply

    async def repeat_request(self, kind, path, body, attempt_count=None, headers="", **options):
        """Returns the body, or None. Repeats after a transient status, with one Idempotency-Key."""
        headers += f"Idempotency-Key: {os.urandom(8).hex()}\r\n"
        attempt_count = attempt_count or self.attempt_count
        for _ in range(attempt_count):
            status, reply = await self.send_request(kind, path, body, headers=headers, **options)
            if status not in (0, 429, 503, 504):
                return reply if status < 300 else None
            if attempt_count > 1:
                await asyncio.sleep(0.5 + random.random())

    async def send_command(self, room_id, kind, **fields):
        path = f"/v1/rooms/{room_id}/commands"
        return await self.repeat_request(kind, path, {"kind": kind, **fields})

    async def open_room(self):
        """A refused room is not requested again."""
        seat_count = random.choices(ROOM_SIZES, ROOM_SIZE_WEIGHTS)[0]
        room = await self.repeat_request("create", "/v1/rooms", {"seat_count": seat_count}, 1)
        if not room:
            return None
        room_id = room["room_id"]
        await asyncio.gather(*(self.join_room(room_id) for _ in range(seat_count)))
        await self.send_command(room_id, "play")
        self.rooms.append(room_id)
        return room_id

    async def join_room(self, room_id):
        body = {"user_id": os.urandom(8).hex(), "role": "singer"}
        if ticket := await self.repeat_request("ticket", f"/v1/rooms/{room_id}/tickets", body):
            request = {"protocol_version": 2, "instance_id": os.urandom(8).hex()}
            await self.repeat_request("join", "/v1/member/join", request, token=ticket["ticket"])

    async def send_seek(self):
        if self.rooms:
            room_id = random.choice(self.rooms)
            await self.send_command(room_id, "seek", frame_index=random.randrange(9000))

    def start_task(self, coroutine):
        task = asyncio.ensure_future(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    async def run_at_rate(self, rate_per_s, make_coroutine):
        """Starts coroutines as a Poisson process, until it is cancelled."""
        due_time = time.time()
        while True:
            due_time += random.expovariate(rate_per_s)
            await asyncio.sleep(max(0, due_time - time.time()))
            self.start_task(make_coroutine())

    def set_room_rate(self, rate_per_s):
        """Also sends SEEKS_PER_ROOM seeks for each new room."""
        for generator in self.generators:
            generator.cancel()
        self.generators = [
            asyncio.ensure_future(self.run_at_rate(rate_per_s, self.open_room)),
            asyncio.ensure_future(self.run_at_rate(SEEKS_PER_ROOM * rate_per_s, self.send_seek))]


def get_percentile(values, fraction):
    return sorted(values)[min(len(values) - 1, int(fraction * len(values)))] if values else 0
