"""A singer's uplink is a bottleneck of 160, 180 or 200 kbit/s with a drop-tail queue of 16 kB.

One copy of the voice needs about 105 kbit/s with all headers, so each rate is sufficient. At 1 s
into the song, the uplink stalls once for 200 ms, as a radio link does.

Right: from 5 s into the song, at most 5% of the singer's frames are concealed in what the friend
hears, and the take has every frame. Control: the same queue and stall at 2,000 kbit/s.
"""

import stage

SONG_S = 30
SETTLING_S = 5
STALL_S = 0.2
QUEUE_BYTES = 16000
CONTROL_KBIT_S = 2000
SLOW_KBIT_S = [160, 180, 200]


def sing_over_uplink(cluster, uplink_kbit_s):
    """Returns the percentage of frames concealed live, and the count missing from the take."""
    voice = stage.make_voice(SONG_S)
    friend_path = stage.write_wav(cluster.directory / f"friend-{uplink_kbit_s}.wav", voice * 0)
    heard_path = cluster.directory / f"heard-{uplink_kbit_s}.wav"
    room, link = cluster.create_room(), stage.Link(queue_bytes=QUEUE_BYTES)
    friend = room.join_cli("sing", "friend", "--input", friend_path, "--output", heard_path)
    singer = room.join_phone("singer", voice=voice, link=link)
    start_time = room.play_song()
    link.uplink_kbit_s = uplink_kbit_s
    link.uplink_bytes_by_flow.clear()
    stage.sleep_until(start_time + 1)
    link.stall_uplink(STALL_S)
    stage.sleep_until(start_time + SONG_S)
    offered_kbit_s = link.uplink_bytes_by_flow.total() / 125 / SONG_S
    room.send_command("stop")
    stage.sleep_until(start_time + SONG_S + 2)
    singer.leave_room(timeout_s=90)
    friend.wait(60)

    is_heard = stage.match_frames(stage.read_wav(heard_path), voice)
    concealed_percent = 100 * (1 - is_heard[SETTLING_S * stage.FRAME_RATE:].mean())
    stem = room.read_stem("singer")
    missing_count = len(stage.list_missing_frames(stem, voice, singer.get_recording()))
    print(
        f"{uplink_kbit_s} kbit/s: {offered_kbit_s:.0f} kbit/s offered, "
        f"{concealed_percent:.1f}% concealed, {missing_count} frames missing from the take"
    )
    return concealed_percent, missing_count


def check_case(cluster):
    results = stage.map_in_parallel(
        lambda rate: sing_over_uplink(cluster, rate), [CONTROL_KBIT_S, *SLOW_KBIT_S]
    )
    is_control_correct, *are_correct = [percent <= 5 and count == 0 for percent, count in results]
    percents, missing_counts = zip(*results[1:])
    figure = (
        f"{'/'.join(f'{percent:.0f}' for percent in percents)}% concealed at "
        f"{'/'.join(map(str, SLOW_KBIT_S))} kbit/s (limit 5%); {sum(missing_counts)} frames unsaved"
    )
    return stage.Verdict(all(are_correct), figure, is_control_correct)


if __name__ == "__main__":
    stage.run_case(check_case, 10600, uses_proxy=True)
