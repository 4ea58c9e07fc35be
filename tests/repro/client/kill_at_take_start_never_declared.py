"""`cuckoo sing` is killed as a take begins, before it has created that take's spool log.

strace delays each openat by 200 ms, like a busy disk, which widens that interval.
`cuckoo upload` then runs on the spool.

Right: the upload declares the take, which becomes complete. Control: the kill is 0.6 s later.
"""

import os
import subprocess
import time

import client_app
import stage


def kill_and_upload(cluster, delay_s):
    spool_directory = cluster.directory / f"phone-{delay_s}"
    room = cluster.create_room()
    client_app.join_app(room, "friend", role="listener")
    singer = room.join_cli(
        "sing", "singer", "--input", cluster.directory / "voice.wav", "--spool-dir", spool_directory
    )
    injection = ["-e", "trace=openat", "-e", "inject=openat:delay_enter=200000"]
    tracer = subprocess.Popen(["strace", "-qfo", os.devnull, *injection, "-p", str(singer.pid)])
    time.sleep(3)
    file_count = len(list(spool_directory.glob("*/*")))
    room.send_command("play")
    stage.poll_until(lambda: len(list(spool_directory.glob("*/*"))) > file_count, 10, 0.005)
    time.sleep(delay_s)
    singer.kill()
    tracer.wait()
    singer.wait()
    room.take_id = room.get_state()["take_id"]
    time.sleep(1)
    room.send_command("stop")
    outcome = cluster.run_cli("upload", "--spool-dir", spool_directory)
    is_complete = client_app.wait_for_completeness(room, 10)
    return is_complete, f"the upload gave {outcome}, and the take has is_complete {is_complete}"


def check_case(cluster):
    stage.write_wav(cluster.directory / "voice.wav", stage.make_voice(5))
    control, case = stage.map_in_parallel(
        lambda delay_s: kill_and_upload(cluster, delay_s), [0.6, 0]
    )
    print(f"control: {control[1]}")
    return stage.Verdict(*case, control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 21700)
