"""A player asks, one request at a time, for 1,000 bytes from the middle of the WAV mix of eight
singers, with 64 different gains, as when a user moves a gain slider. The take is 20 s long (1.9
MB).

Right: with no download in progress, the coordinator keeps at most 1 GiB for them (A19).
Control: 64 requests with one gain. Needs psutil.
"""

import time

import psutil

import api_support
import stage
import upload_singer

SONG_S = 20
SINGER_COUNT = 8
REQUEST_COUNT = 64
MAX_KEPT_MIB = 1024


def check_case(cluster):
    cluster.create_room().send_command("close")
    room = stage.Room(cluster, cluster.call_api("/v1/rooms", {})["room_id"])
    singers = [upload_singer.UploadSinger(room, f"user-{index}") for index in range(SINGER_COUNT)]
    number = room.send_command("play")["sequence"]
    room.take_id = f"{room.id}-{number}"
    packets = upload_singer.encode_opus(stage.make_voice(SONG_S))
    time.sleep(SONG_S)
    for singer in singers:
        singer.upload_frames(number, [(number, *entry) for entry in enumerate(packets)])
    room.send_command("close")
    room.wait_for_take()
    coordinator = psutil.Process(api_support.find_node_pid(cluster, "coordinator-0"))

    def measure_growth_mib(gains_db):
        initial_bytes = coordinator.memory_info().rss
        for gain_db in gains_db:
            path = f"/v1/takes/{room.take_id}/mix?gain_db={singers[0].member_id}:{gain_db}"
            response = api_support.send_request(
                cluster, "GET", path, None, {"Range": "bytes=700000-700999"}
            )
            if response.status != 206:
                raise stage.ApiError(f"{path}: status {response.status}")
        time.sleep(20)
        return (coordinator.memory_info().rss - initial_bytes) >> 20

    control_mib = measure_growth_mib([0] * REQUEST_COUNT)
    print(f"control: {control_mib} MiB")
    growth_mib = measure_growth_mib([-index / 4 for index in range(REQUEST_COUNT)])
    figure = (
        f"20 s after the last request, the coordinator's resident memory is {growth_mib} MiB higher"
    )
    return stage.Verdict(growth_mib <= MAX_KEPT_MIB, figure, control_mib <= MAX_KEPT_MIB)


if __name__ == "__main__":
    stage.run_case(check_case, 18400)
