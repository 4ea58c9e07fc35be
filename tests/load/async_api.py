"""An asyncio HTTP client for many rooms."""

import asyncio
import collections
import json
import random
import time
import urllib.parse


class AsyncApi:
    """Keep-alive connections to the coordinators. A failed connection has status 0."""

    def __init__(self, cluster, max_request_count=4000):
        self.api_key = cluster.api.api_key
        self.addresses = [urllib.parse.urlsplit(url) for url in cluster.api.urls]
        self.idle_connections = [[] for _ in self.addresses]
        self.permits = asyncio.Semaphore(max_request_count)
        self.status_counts = collections.Counter()

    async def send_request(self, path, body=None, token=None, headers=None):
        index = random.randrange(len(self.addresses))
        data = json.dumps(body).encode() if isinstance(body, dict) else body or b""
        lines = [f"{'GET' if body is None else 'POST'} {path} HTTP/1.1", "Host: localhost"]
        lines += [f"Authorization: Bearer {token or self.api_key}", f"Content-Length: {len(data)}"]
        lines += [f"{name}: {value}" for name, value in (headers or {}).items()]
        async with self.permits:
            writer = None
            try:
                async with asyncio.timeout(20):
                    reader, writer = await self._get_connection(index)
                    writer.write("\r\n".join(lines).encode() + b"\r\n\r\n" + data)
                    head = (await reader.readuntil(b"\r\n\r\n")).lower()
                    size = int(head.partition(b"content-length:")[2].split(b"\r\n")[0] or 0)
                    status, content = int(head[9:12]), await reader.readexactly(size)
                if b"connection: close" in head:
                    writer.close()
                else:
                    self.idle_connections[index].append((reader, writer, time.monotonic()))
                content = json.loads(content) if content else None
            except (OSError, EOFError) as error:
                if writer:
                    writer.close()
                status, content = 0, repr(error)
        self.status_counts[status] += 1
        return status, content

    async def _get_connection(self, index):
        while self.idle_connections[index]:
            reader, writer, idle_start = self.idle_connections[index].pop()
            if time.monotonic() - idle_start < 20 and not reader.at_eof():
                return reader, writer
            writer.close()
        address = self.addresses[index]
        return await asyncio.open_connection(address.hostname, address.port, limit=1 << 22)

    async def retry_request(self, path, body=None, timeout_s=120, **options):
        """Repeats a request after 0.5 to 1.5 s for as long as its status allows a retry."""
        deadline = time.monotonic() + timeout_s
        while True:
            status, content = await self.send_request(path, body, **options)
            if status not in (0, 429, 503, 504) or time.monotonic() > deadline:
                return status, content
            await asyncio.sleep(random.uniform(0.5, 1.5))

    async def call_api(self, path, body=None, **options):
        status, content = await self.retry_request(path, body, **options)
        if not 200 <= status < 300:
            raise RuntimeError(f"{path}: status {status}: {content}")
        return content


async def map_concurrently(function, arguments, concurrency):
    permits = asyncio.Semaphore(concurrency)

    async def call_function(argument):
        async with permits:
            return await function(argument)

    return await asyncio.gather(*map(call_function, arguments))
