"""Runs a script in its own network and mount namespaces, with a DNS server on its loopback."""

import os
import socket
import struct
import subprocess
import sys
import tempfile
import threading


def enter_namespaces():
    """Executes the script again under unshare, unless that has happened."""
    if os.environ.get("HAS_PRIVATE_NETWORK"):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return
    flags = "-nm" if os.geteuid() == 0 else "-rnm"
    environment = {**os.environ, "HAS_PRIVATE_NETWORK": "1"}
    os.execvpe("unshare", ["unshare", flags, sys.executable, *sys.argv], environment)


def set_nameservers(*addresses):
    assert os.environ.get("HAS_PRIVATE_NETWORK")
    for path, text in (
        ("/etc/resolv.conf", "".join(f"nameserver {address}\n" for address in addresses)),
        ("/etc/nsswitch.conf", "passwd: files\ngroup: files\nhosts: files dns\n"),
    ):
        with tempfile.NamedTemporaryFile("w") as file:
            file.write(text)
            file.flush()
            subprocess.run(["mount", "--bind", file.name, path], check=True)


class DnsServer:
    """Resolves every name to 127.0.0.1. Queries for which is_dropped(name) holds get no answer."""

    def __init__(self, address):
        assert os.environ.get("HAS_PRIVATE_NETWORK")
        self.is_dropped = lambda name: False
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self._serve_queries, daemon=True).start()

    def _serve_queries(self):
        while True:
            query, source = self.socket.recvfrom(512)
            labels, offset = [], 12
            while query[offset]:
                labels.append(query[offset + 1:offset + 1 + query[offset]].decode())
                offset += 1 + query[offset]
            if self.is_dropped(".".join(labels)):
                continue
            is_ipv4 = query[offset + 1:offset + 3] == b"\0\1"
            header = query[:2] + struct.pack("!5H", 0x8180, 1, is_ipv4, 0, 0)
            record = struct.pack("!3HIH4B", 0xC00C, 1, 1, 60, 4, 127, 0, 0, 1)
            self.socket.sendto(header + query[12:offset + 5] + record * is_ipv4, source)
