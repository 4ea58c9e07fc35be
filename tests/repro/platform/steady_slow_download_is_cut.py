"""A download whose client keeps reading must not be closed by the 30 s write timeout.

Trigger: a client reads the first 4 MB of a 4-minute WAV mix (23 MB) at full speed, which makes the
server's kernel enlarge its send buffer. It then reads at a steady 256 kbit/s for 50 s, without ever
pausing for more than 0.1 s, and then reads the rest at full speed. The MTU is 1,500 bytes.
Control: the same client at 1,600 kbit/s.

Right result (A16, A20, P19): the client gets Content-Length bytes.

Needs unshare: the script runs in its own network and mount namespaces.
"""

import socket
import subprocess
import time
import urllib.parse

import private_network
import stage

FAST_PHASE_BYTES = 4_000_000
SLOW_PHASE_S = 50


def download_mix(cluster, path, rate_kbit_s):
    """Returns (received body bytes, Content-Length)."""
    url = urllib.parse.urlsplit(cluster.api_url)
    connection = socket.socket()
    # A window large enough for the server's send buffer to reach tcp_wmem's default of 4 MiB.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    connection.settimeout(30)
    connection.connect((url.hostname, url.port))
    connection.sendall(f"GET {path} HTTP/1.1\r\nHost: stage\r\nConnection: close\r\n\r\n".encode())
    stream = connection.makefile("rb")
    headers = dict(line.lower().partition(b":")[::2] for line in iter(stream.readline, b"\r\n"))
    fast_byte_count = len(stream.read(FAST_PHASE_BYTES))
    byte_count, start_time = 0, time.monotonic()
    try:
        while part := stream.read(3200):
            byte_count += len(part)
            stage.sleep_until(start_time + min(SLOW_PHASE_S, byte_count / (rate_kbit_s * 125)))
    except ConnectionError:
        pass
    return fast_byte_count + byte_count, int(headers[b"content-length"])


def check_case(cluster):
    room = cluster.create_room()
    phone = room.join_phone("ann", tone_hz=440)
    room.play_song()
    room.send_command("seek", frame_index=238 * stage.FRAME_RATE)
    time.sleep(2)
    room.send_command("stop")
    room.wait_for_take()
    phone.leave_room()
    path = cluster.call_api(f"/v1/takes/{room.take_id}/links", {})["mix_path"]
    case, control = stage.map_in_parallel(
        lambda rate: download_mix(cluster, path, rate), [256, 1600]
    )
    return stage.Verdict(
        case[0] == case[1],
        f"at 256 kbit/s the client got {case[0]} of {case[1]} bytes (control: {control[0]})",
        control[0] == control[1],
    )


if __name__ == "__main__":
    private_network.enter_namespaces()
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    stage.run_case(check_case, 24400)
