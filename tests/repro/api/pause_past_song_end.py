"""A pause that follows a seek to the song's last frames takes effect past the song's end.

Right: the take stops at the song's frame_count. Control: the same seek without the pause.
"""

import time

import api_support
import stage

SONG_FRAME_COUNT = 500


def seek_to_song_end(cluster, sends_pause):
    room = cluster.create_room()
    room.send_command("set_song", song={"id": "song", "frame_count": SONG_FRAME_COUNT})
    room.join_phone("singer", voice=stage.make_voice(12))
    room.play_song()
    room.send_command("seek", frame_index=SONG_FRAME_COUNT - 1)
    if sends_pause:
        time.sleep(0.03)
        path = f"/v1/rooms/{room.id}/commands"
        api_support.send_request(cluster, "POST", path, {"kind": "pause"})
    time.sleep(4)
    state = room.get_state()
    room.send_command("close")
    return state["playback"], state["frame_index"]


def check_case(cluster):
    control = seek_to_song_end(cluster, False)
    results = [seek_to_song_end(cluster, True) for _ in range(8)]
    is_correct = all(frame_index < SONG_FRAME_COUNT for _, frame_index in results)
    figure = f"states 4 s after the seek, in a song of {SONG_FRAME_COUNT} frames: {results}"
    return stage.Verdict(is_correct, figure, control[0] == "stopped")


if __name__ == "__main__":
    stage.run_case(check_case, 21700)
