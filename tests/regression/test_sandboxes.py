"""Every process that parses a stranger's bytes runs under a seccomp filter."""

import os
import socket
import ssl
from pathlib import Path

import psutil

from support.cluster import CLIENT_PORT, get_port
from support.polling import wait_until

BROWSER_PORT = 27450


def count_filters(pid):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("Seccomp_filters:"))


def list_sandboxed_children(process, name):
    return [child for child in psutil.Process(process.pid).children()
            if child.name() == name and count_filters(child.pid) > count_filters(process.pid)]


def write_certificate(sandbox):
    """Returns it in DER."""
    sandbox.check_command(
        "openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost",
        "-keyout", "relay.key", "-out", "relay.pem")
    return ssl.PEM_cert_to_DER_cert((sandbox.directory / "relay.pem").read_text())


def upgrade_connection():
    """Returns the relay's certificate and its response to a WebSocket upgrade."""
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with context.wrap_socket(socket.create_connection(("127.0.0.1", BROWSER_PORT))) as stream:
        stream.sendall(
            f"GET /v1/media/{get_port('mixer-0', CLIENT_PORT)} HTTP/1.1\r\nUpgrade: websocket\r\n"
            "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"
            .encode())
        return stream.getpeercert(binary_form=True), stream.recv(100)


def test_both_relays_are_sandboxed_and_get_their_certificate_from_the_mixer(sandbox, new_cluster):
    certificate = write_certificate(sandbox)
    new_cluster.settings["mixer"] = {
        "browser_port": BROWSER_PORT, "websocket_url": f"wss://localhost:{BROWSER_PORT}",
        "tls_cert_file": "relay.pem", "tls_key_file": "relay.key"}
    mixer = new_cluster.start(mixer_count=1).nodes["mixer-0"]
    for _ in range(2):
        wait_until(lambda: len(list_sandboxed_children(mixer, "cuckoo-relay")) == 2, "both relays")
        presented_certificate, response = upgrade_connection()
        assert presented_certificate == certificate and response.startswith(b"HTTP/1.1 101 ")
        certificate = write_certificate(sandbox)
        relays = list_sandboxed_children(mixer, "cuckoo-relay")
        for relay in relays:
            relay.kill()
        wait_until(lambda: not any(relay.is_running() for relay in relays), "the relays to end")


def test_decoder_is_sandboxed_before_it_reads_its_input(sandbox):
    read_end, write_end = os.pipe()
    decoder = sandbox.start_command("cuckoo-decode", stdin=read_end)
    os.close(read_end)
    wait_until(lambda: count_filters(decoder.pid) > count_filters(os.getpid()), "the filter")
    os.close(write_end)
    assert decoder.wait(60) == 1
