"""The coordinators are given by host name, and the device's DNS server stops answering.

That is a phone on a network without connectivity. The script runs its own DNS server and
resolv.conf (default timeouts) in network and mount namespaces of its own, so it needs root.

Right: cuckoo_upload_spool returns within 1 s of timeout_ms 1000, and cuckoo_destroy_client
within 1 s of its 3 s. Control: DNS answers, and the same device is offline.
"""

import socket
import subprocess
import threading
import time

import client_app
import stage

HOST_NAME = "stage.test"
TIMEOUT_MS = 1000
MAX_UPLOAD_S = 2
MAX_DESTROY_S = 4


def start_dns_server(is_answering):
    """Resolves every name to the loopback address while the Event is_answering is set."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((stage.LOOPBACK, 53))

    def serve_queries():
        while True:
            query, source = server.recvfrom(512)
            question = query[12:query.index(b"\0", 12) + 5]
            is_ipv4 = question[-4:-2] == b"\0\1"
            header = query[:2] + bytes([0x81, 0x80, 0, 1, 0, is_ipv4, 0, 0, 0, 0])
            record = bytes.fromhex("c00c00010001000000000004") + socket.inet_aton(stage.LOOPBACK)
            if is_answering.is_set():
                server.sendto(header + question + record * is_ipv4, source)

    threading.Thread(target=serve_queries, daemon=True).start()


def measure_calls(cluster, is_answering, stops_dns):
    """Returns whether both durations are within their limits, and a description."""
    is_answering.set()
    room, link = cluster.create_room(), stage.Link()
    singer = client_app.join_app(
        room,
        "singer",
        link=link,
        urls=[url.replace(stage.LOOPBACK, HOST_NAME) for url in cluster.client_urls],
        spool_directory=cluster.directory / f"spool-{stops_dns}",
    )
    stage.sleep_until(room.play_song() + 1)
    link.is_offline = True
    if stops_dns:
        is_answering.clear()
    time.sleep(2)
    destroy_s = singer.call_device("destroy_client")
    upload_s = singer.call_device("upload_spool", TIMEOUT_MS)["duration_s"]
    return destroy_s <= MAX_DESTROY_S and upload_s <= MAX_UPLOAD_S, (
        f"cuckoo_destroy_client took {destroy_s:.1f} s, and cuckoo_upload_spool with timeout_ms "
        f"{TIMEOUT_MS} took {upload_s:.1f} s"
    )


def check_case(cluster):
    resolver_path = cluster.directory / "resolv.conf"
    resolver_path.write_text(f"nameserver {stage.LOOPBACK}\n")
    subprocess.run(["mount", "--bind", resolver_path, "/etc/resolv.conf"], check=True)
    is_answering = threading.Event()
    start_dns_server(is_answering)
    is_control_correct, control_figure = measure_calls(cluster, is_answering, False)
    print(f"control: {control_figure}")
    is_correct, figure = measure_calls(cluster, is_answering, True)
    return stage.Verdict(is_correct, figure, is_control_correct)


if __name__ == "__main__":
    client_app.enter_namespaces()
    stage.run_case(check_case, 17400, uses_proxy=True)
