"""Measures a machine's stalls and its round trip to another, without the product's code."""

import multiprocessing
import os
import select
import socket
import struct
import time

PORT = 7398
SEND_INTERVAL_S = 0.02
SLOW_ECHO_S = 0.02
PRIORITY = 90
# Whether it is a reply, and the sender's monotonic time.
PACKET = struct.Struct("?d")
RESULT_NAMES = ("sent", "answered", "slow", "max_round_trip_s", "max_stall_s")


class EchoProbe:
    """Runs in a real-time process of its own, so that the machine's load does not delay it."""

    def __init__(self, own_ip: str, peer_ip: str) -> None:
        self.results = multiprocessing.Array("d", len(RESULT_NAMES), lock=False)
        self.peer_address = (peer_ip, PORT)
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((own_ip, PORT))
        process = multiprocessing.get_context("fork").Process(target=self.exchange_echoes,
                                                              daemon=True)
        process.start()
        os.sched_setscheduler(process.pid or 0, os.SCHED_FIFO, os.sched_param(PRIORITY))

    def take_results(self) -> dict[str, float]:
        """Returns those since the previous call."""
        values = self.results[:]
        self.results[:] = [0.0] * len(values)
        return {name: round(value, 4) for name, value in zip(RESULT_NAMES, values)}

    def receive_packet(self) -> None:
        packet, address = self.socket.recvfrom(PACKET.size)
        is_reply, send_time = PACKET.unpack(packet)
        if not is_reply:
            self.socket.sendto(PACKET.pack(True, send_time), address)
            return
        round_trip_s = time.monotonic() - send_time
        self.results[1] += 1
        self.results[2] += round_trip_s > SLOW_ECHO_S
        self.results[3] = max(self.results[3], round_trip_s)

    def exchange_echoes(self) -> None:
        due_time = time.monotonic()
        while True:
            if select.select([self.socket], [], [], max(due_time - time.monotonic(), 0))[0]:
                self.receive_packet()
            now = time.monotonic()
            if now >= due_time:
                self.results[0] += 1
                self.results[4] = max(self.results[4], now - due_time)
                self.socket.sendto(PACKET.pack(False, now), self.peer_address)
                due_time = now + SEND_INTERVAL_S
