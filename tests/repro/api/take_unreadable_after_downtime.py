"""`cuckoo up` is stopped with SIGINT 5 s into a song of 10 s, and started again 13 hours later.

In place of the wait, a preloaded library advances CLOCK_REALTIME for the second run. (Under
libfaketime with an offset, the nodes did not become ready.) Right: the take finishes, and its saved
frames can be downloaded and exported (O4, B3, A9, A13). Control: a restart at once, with the same
library and an offset of 0. Needs cc.
"""

import os
import signal
import subprocess

import api_support
import stage

SONG_FRAME_COUNT = 10 * stage.FRAME_RATE
SUNG_S = 5
CHECKED_S = 3
DOWNTIME_S = 13 * 3600
CLOCK_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock_id, struct timespec* value) {
  static int (*read_clock)(clockid_t, struct timespec*);
  if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = read_clock(clock_id, value);
  if (result == 0 && clock_id == CLOCK_REALTIME) value->tv_sec += OFFSET_S;
  return result;
}
"""


def restart_cluster(cluster, downtime_s):
    library = cluster.directory / f"clock-{downtime_s}.so"
    flags = "-shared", "-fPIC", f"-DOFFSET_S={downtime_s}", "-o", library, "-xc", "-"
    subprocess.run(["cc", *flags], input=CLOCK_SOURCE, text=True, check=True)
    up = cluster.processes.pop(0)
    up.send_signal(signal.SIGINT)
    up.wait(90)
    while cluster.processes:
        cluster.processes.pop().kill()
    os.environ["LD_PRELOAD"] = str(library)
    cluster.start_nodes(False)
    del os.environ["LD_PRELOAD"]


def record_interrupted_take(cluster, downtime_s):
    """Returns whether the take's audio can be read, and a description."""
    voice = stage.make_voice(SUNG_S)
    voice_path = stage.write_wav(cluster.directory / "voice.wav", voice)
    room = cluster.create_room()
    room.send_command("set_song", song={"id": "song", "frame_count": SONG_FRAME_COUNT})
    room.join_cli("sing", "alto", "--input", voice_path)
    stage.sleep_until(room.play_song() + SUNG_S)
    restart_cluster(cluster, downtime_s)

    take = room.wait_for_take(80)
    stem = take["stems"][0]
    path = f"/v1/takes/{room.take_id}/stems/{stem['member_id']}"
    response = api_support.send_request(cluster, "GET", path, headers={"Range": "bytes=0-499999"})
    description = (
        f"{stem['frame_count']} frames are stored, the take is "
        f"{take['frame_count'] / stage.FRAME_RATE:.0f} s long, its stem gets status "
        f"{response.status}"
    )
    if response.status != 206:
        print(response.body)
        flags = "--output-dir", cluster.directory / "take"
        print("take export:", *cluster.run_cli("take", "export", room.take_id, *flags))
        return False, description
    checked_voice = voice[: CHECKED_S * stage.SAMPLE_RATE]
    return (
        stage.match_frames(stage.read_wav(response.body), checked_voice).mean() > 0.9,
        description,
    )


def check_case(cluster):
    is_control_readable, control_description = record_interrupted_take(cluster, 0)
    print("control:", control_description)
    return stage.Verdict(*record_interrupted_take(cluster, DOWNTIME_S), is_control_readable)


if __name__ == "__main__":
    stage.run_case(check_case, 19600)
