"""A take begins 2 s before song position 4 hours, where the room stops it. A singer who is offline
sings on, and uploads 10 s of frames, which are accepted.

Right: `take export` succeeds (A13, A9, K25). Control: the singer uploads 4 s.
"""

import time

import stage
import upload_singer

FIRST_FRAME_INDEX = 719_900


def export_take(cluster, sung_s):
    room = cluster.create_room()
    singer = upload_singer.UploadSinger(room, "alto")
    room.send_command("seek", frame_index=FIRST_FRAME_INDEX)
    number = room.send_command("play")["sequence"]
    room.take_id = f"{room.id}-{number}"
    time.sleep(sung_s)
    packets = upload_singer.encode_opus(stage.make_voice(sung_s))
    singer.upload_frames(
        number, [(number, *entry) for entry in enumerate(packets, FIRST_FRAME_INDEX)]
    )
    room.wait_for_take()
    status, output = cluster.run_cli(
        *("take", "export", room.take_id, "--output-dir", cluster.directory / room.take_id),
        *("--stem-format", "opus", "--mix-format", "flac"),
    )
    return status == 0, f"exit status {status}" + f": {output.splitlines()[-1]}" * (status != 0)


def check_case(cluster):
    control, result = stage.map_in_parallel(lambda sung_s: export_take(cluster, sung_s), [4, 10])
    print("control:", control[1])
    return stage.Verdict(*result, control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 19700)
