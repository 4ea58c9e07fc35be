"""A singer moves to a second device during a song, and the first uploads after the take finished.

Trigger, without a fault: the second join comes about 1 s before the song ends. Trigger, with a
fault: the first device goes offline, the singer goes on with the second, and the first returns
after the take has finished. Control: the first device uploads while the take is still open.

Right (B3, K24, S5): the stem has as many frames as the two devices were told are saved, and the
participant is_complete, because both runs have declared and the stem has no missing_ranges.
"""

import time

import stage

SCENARIOS = {  # (first device is offline, seconds from the second join to the stop command)
    "control, second join 8 s before the stop": (False, 8),
    "second join 0.3 s before the stop": (False, 0.3),
    "second join 0.4 s before the stop": (False, 0.4),
    "second join 0.5 s before the stop": (False, 0.5),
    "first device offline until the take has finished": (True, 8),
}


def run_scenario(cluster, index, is_offline, stop_delay_s):
    time.sleep(1.5 * index)
    room, link = cluster.create_room(), stage.Link()
    first = room.join_phone("ana", link=link, tone_hz=450)
    second = stage.Phone(cluster, room.create_ticket("ana"), {"tone_hz": 900})
    room.play_song()
    time.sleep(3)
    link.is_offline = is_offline
    time.sleep(2)
    second.call_device("start_client")
    time.sleep(stop_delay_s)
    room.send_command("stop")
    room.wait_for_take()
    link.is_offline = False
    stage.wait_until(
        lambda: first.get_status()["end_result"] is not None, 60, "the first run to end"
    )
    statuses = [first.get_status(), second.leave_room()]
    stage.poll_until(lambda: room.get_take()["is_complete"], 35, 1)
    take = room.get_take()
    stem = take["stems"][0]
    saved_count = sum(status["saved_frame_count"] for status in statuses)
    is_explained = bool(stem["missing_ranges"]) or "undeclared_from" in stem
    return saved_count <= stem["frame_count"] and take["is_complete"] != is_explained, (
        f"{saved_count} frames reported as saved, {stem['frame_count']} in the stem, "
        f"is_complete {take['is_complete']}, missing_ranges {stem['missing_ranges']}, "
        f"undeclared_from {stem.get('undeclared_from')}"
    )


def check_case(cluster):
    names = list(SCENARIOS)
    results = stage.map_in_parallel(
        lambda name: run_scenario(cluster, names.index(name), *SCENARIOS[name]), names
    )
    for name, (is_correct, figure) in zip(names, results):
        print(f"{name}: {'right' if is_correct else 'WRONG'}: {figure}")
    wrong_count = sum(not is_correct for is_correct, _ in results[1:])
    figure = f"{wrong_count} of {len(names) - 1} cases are wrong; offline case: {results[-1][1]}"
    return stage.Verdict(wrong_count == 0, figure, results[0][0])


if __name__ == "__main__":
    stage.run_case(check_case, 11000, uses_proxy=True)
