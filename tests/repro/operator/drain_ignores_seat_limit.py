"""Two of three mixers are drained in a full cluster, so the last one lacks the seats for all rooms.

Trigger: `cuckoo node drain` for mixer-2 and then mixer-1, while every room sings.
Expected (O6, B11; docs/deployment.md: a handover "needs free seats"): rooms that do not fit remain
on the draining mixer, and mixer-0 stays within its thread_seat_limit, give or take one room.
Control: only mixer-2 is drained.
"""

import time

from deployment import Deployment, map_in_parallel, run_script
from stage import Verdict

SEAT_LIMIT = 48
ROOM_SEATS = 8


def drain_mixers(prefix, base_port, mixer_ids):
    """Returns the seats that mixer-0 serves afterwards."""
    with Deployment(
        prefix, base_port, settings={"mixer": {"thread_seat_limit": SEAT_LIMIT}}
    ) as cluster:
        cluster.start_cluster()
        time.sleep(2)
        for _ in range(cluster.call_api("/v1/status")["seat_capacity"] // ROOM_SEATS):
            room_id = cluster.create_room(ROOM_SEATS)
            cluster.join_singers(room_id, ["ann"])
            cluster.start_take(room_id)
        for node_id in mixer_ids:
            print(f"{mixer_ids}: {cluster.run_cli('node', 'drain', node_id, '--timeout-s', 15)}")
            time.sleep(5)
        return round(cluster.get_metrics("mixer-0")["cuckoo_mixer_reserved_seats"])


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: drain_mixers(prefix, *arguments),
        [(base_port, ["mixer-2"]), (base_port + 100, ["mixer-2", "mixer-1"])],
    )
    figure = f"mixer-0 serves {case} seats, with a limit of {SEAT_LIMIT} (control: {control})"
    return Verdict(case <= SEAT_LIMIT + ROOM_SEATS, figure, control <= SEAT_LIMIT + ROOM_SEATS)


if __name__ == "__main__":
    run_script(check_case, 20800)
