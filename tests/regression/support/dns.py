"""Name servers on the loopback interface of a Sandbox."""

import contextlib
import socket
import struct
import threading

HEADER_BYTES = 12
TYPE_A = b"\0\1"


class NameServer:
    """Resolves every name to 127.0.0.1, except that it ignores those with ignored_prefix."""

    def __init__(self, address):
        self.address = address
        self.ignored_prefix = None
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((address, 53))
        threading.Thread(target=self._serve_queries, daemon=True).start()

    def close(self):
        with self._socket, contextlib.suppress(OSError):  # It wakes the thread despite ENOTCONN.
            self._socket.shutdown(socket.SHUT_RDWR)

    def _serve_queries(self):
        with contextlib.suppress(OSError):
            while (datagram := self._socket.recvfrom(512))[0]:
                self._answer_query(*datagram)

    def _answer_query(self, query, source):
        question = query[HEADER_BYTES:query.index(b"\0", HEADER_BYTES) + 5]
        if self.ignored_prefix is not None and question[1:].decode().startswith(
                self.ignored_prefix):
            return
        answer_count = int(question[-4:-2] == TYPE_A)
        header = query[:2] + struct.pack("!5H", 0x8180, 1, answer_count, 0, 0)
        answer = struct.pack("!3HIH4B", 0xC00C, 1, 1, 60, 4, 127, 0, 0, 1)
        self._socket.sendto(header + question + answer * answer_count, source)


@contextlib.contextmanager
def start_name_servers(sandbox, server_count, options=""):
    """Yields the servers that the sandbox's resolv.conf lists, with the resolver's options."""
    servers = [NameServer(f"127.0.0.{index + 1}") for index in range(server_count)]
    lines = [f"nameserver {server.address}\n" for server in servers] + [f"options {options}\n"]
    sandbox.replace_system_file("/etc/resolv.conf", "".join(lines))
    sandbox.replace_system_file("/etc/nsswitch.conf", "passwd: files\ngroup: files\nhosts: dns\n")
    try:
        yield servers
    finally:
        for server in servers:
            server.close()
