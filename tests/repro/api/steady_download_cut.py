"""A client reads the WAV mix of a 4-minute take at a steady 24 kB/s (a read every 0.1 s) for 60 s,
and then at full speed.

Right: it gets the whole file, as it never stalls for 30 s (A16, A17, P19). Control: 200 kB/s.
"""

import http.client
import time
import urllib.parse

import stage

POSITION_S = 240
SLOW_READ_COUNT = 600
READ_INTERVAL_S = 0.1


def download_mix(cluster, take_id, bytes_per_s):
    """Returns the received and the announced byte count."""
    origin = urllib.parse.urlsplit(cluster.api_url)
    connection = http.client.HTTPConnection(origin.hostname, origin.port, timeout=30)
    headers = {"Authorization": f"Bearer {cluster.api_key}"}
    connection.request("GET", f"/v1/takes/{take_id}/mix", headers=headers)
    response, byte_count = connection.getresponse(), 0
    try:
        for _ in range(SLOW_READ_COUNT):
            byte_count += len(response.read(round(bytes_per_s * READ_INTERVAL_S)))
            time.sleep(READ_INTERVAL_S)
        byte_count += len(response.read())
    except http.client.IncompleteRead as error:
        byte_count += len(error.partial)
    except ConnectionResetError:
        pass
    return byte_count, int(response.headers["Content-Length"])


def check_case(cluster):
    room = cluster.create_room()
    room.join_phone("alto", tone_hz=440)
    room.send_command("seek", frame_index=POSITION_S * stage.FRAME_RATE)
    room.play_song()
    time.sleep(2)
    room.send_command("stop")
    room.wait_for_take()
    control, result = stage.map_in_parallel(
        lambda bytes_per_s: download_mix(cluster, room.take_id, bytes_per_s), [200_000, 24_000]
    )
    template = "{} of {} bytes arrive"
    print("control:", template.format(*control))
    return stage.Verdict(result[0] == result[1], template.format(*result), control[0] == control[1])


if __name__ == "__main__":
    stage.run_case(check_case, 18900)
