"""Runs protocol clients in the background."""

import hashlib
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from local_cluster import Cluster
from protocol_client import Client, Stamp


def make_packet(user_id: str, stamp: Stamp) -> bytes:
    """Returns a distinct 20 ms fullband CELT packet. Any bytes after 0xf8 decode, as noise."""
    return b"\xf8" + hashlib.shake_128(f"{user_id} {stamp}".encode()).digest(159)


def join_room(cluster: Cluster, room_id: str, user_id: str, role: str = "singer") -> Client:
    body = {"user_id": user_id, "role": role}
    ticket = cluster.call_api("create_ticket", body, room_id=room_id)["ticket"]
    if role == "listener":
        return Client(cluster.url, ticket, None)
    return Client(cluster.url, ticket, lambda stamp: make_packet(user_id, stamp))


@contextmanager
def run_clients(*clients: Client) -> Iterator[None]:
    stop_event = threading.Event()

    def poll_clients() -> None:
        while not stop_event.wait(0.002):
            for client in clients:
                client.poll_network()

    with ThreadPoolExecutor() as executor:
        polling = executor.submit(poll_clients)
        try:
            yield
        finally:
            stop_event.set()
            polling.result()
            for client in clients:
                client.socket.close()
