"""Delay, jitter, loss and rate limits between a Testbed's phones and mixers, for UDP only.

nftables redirects each phone's datagrams to a proxy process. Mixers reach each other directly.
"""

import collections
import heapq
import itertools
import multiprocessing
import random
import selectors
import socket
import subprocess
import time

LOOPBACK = "127.0.0.1"
FIRST_PROXY_PORT = 30000


def serve_links(connection, routes):
    """routes maps a proxy port to (device, mixer, media port)."""
    selector, pending, order = selectors.DefaultSelector(), [], itertools.count()
    settings, queue_end_times = collections.defaultdict(dict), collections.defaultdict(float)
    sizes, upstreams = collections.defaultdict(list), {}
    selector.register(connection, selectors.EVENT_READ)
    for port, route in routes.items():
        listener = socket.socket(type=socket.SOCK_DGRAM)
        listener.bind((LOOPBACK, port))
        selector.register(listener, selectors.EVENT_READ, (route, None))

    def enqueue_datagram(device, mixer, direction, sender, datagram, address):
        link, now = settings[device, direction], time.monotonic()
        sizes[device, direction].append(len(datagram) + 28)
        if random.random() < link.get("loss", 0):
            return
        send_time = now
        if rate := link.get("kbit_s", 0) * 125:
            send_time = max(now, queue_end_times[device, direction]) + (len(datagram) + 28) / rate
            if (send_time - now) * rate > link["queue_bytes"]:
                return
            queue_end_times[device, direction] = send_time
        delay_ms = link.get(mixer, link.get("delay_ms", 0))
        delay_ms += random.uniform(-1, 1) * link.get("jitter_ms", 0)
        entry = send_time + delay_ms / 1000, next(order), sender, datagram, address
        heapq.heappush(pending, entry)

    while True:
        timeout_s = max(0, pending[0][0] - time.monotonic() - 0.0005) if pending else None
        for key, _ in selector.select(timeout_s):
            if key.fileobj is connection:
                link_key, link = connection.recv()
                if link is None:
                    connection.send(sizes.pop(link_key, []))
                else:
                    settings[link_key] = link
                continue
            (device, mixer, media_port), client = key.data
            datagram, source = key.fileobj.recvfrom(2048)
            if client:
                enqueue_datagram(device, mixer, "down", client[0], datagram, client[1])
                continue
            if (source, mixer) not in upstreams:
                upstream = upstreams[source, mixer] = socket.socket(type=socket.SOCK_DGRAM)
                upstream.bind((LOOPBACK, 0))
                data = key.data[0], (key.fileobj, source)
                selector.register(upstream, selectors.EVENT_READ, data)
            address = LOOPBACK, media_port
            enqueue_datagram(device, mixer, "up", upstreams[source, mixer], datagram, address)
        while pending and pending[0][0] <= time.monotonic() + 0.0005:
            _, _, sender, datagram, address = heapq.heappop(pending)
            sender.sendto(datagram, address)


class LinkProxy:
    def __init__(self, testbed, devices):
        pairs = itertools.product(devices, testbed.list_nodes("mixer"))
        routes = {
            port: (device, mixer, testbed.ports[mixer][-1])
            for port, (device, mixer) in enumerate(pairs, FIRST_PROXY_PORT)
        }
        rules = [
            f"meta skgid {testbed.get_group(device)} udp dport {media_port} "
            f"dnat to {LOOPBACK}:{port}"
            for port, (device, _, media_port) in routes.items()
        ]
        chain = "\n".join(["type nat hook output priority -100", *rules])
        script = f"table ip links {{\nchain output {{\n{chain}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=script.encode(), check=True)
        self.connection, child_connection = multiprocessing.Pipe()
        arguments = child_connection, routes
        multiprocessing.Process(target=serve_links, args=arguments, daemon=True).start()

    def set_link(self, device, directions=("up", "down"), **link):
        """link has delay_ms, jitter_ms, loss, kbit_s, queue_bytes, or a delay per mixer id."""
        for direction in directions:
            self.connection.send(((device, direction), link))

    def take_sizes(self, device, direction):
        """Returns the IP size of each datagram that was offered since the previous call."""
        self.connection.send(((device, direction), None))
        return self.connection.recv()
