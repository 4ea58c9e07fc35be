"""A mixer is drained in a full cluster, some time after another mixer's restart.

Trigger: mixer-0 is restarted while it has few rooms, so mixer-2 receives a room and hands it back.
The cluster fills up again, and mixer-2 is drained. The other two mixers' limits are enough for all
rooms.
Expected (O6, O19, B11, L17): neither serves more seats than its thread_seat_limit, give or take one
room.
Control: the same without the earlier restart.
"""

import time

from deployment import Deployment, map_in_parallel, run_script, wait_until
from stage import Verdict

SEAT_LIMIT = 240
ROOM_SEATS = 8
SAMPLE_INTERVAL_S = 0.2


def list_reserved_seats(cluster):
    metrics = map(cluster.get_metrics, cluster.list_node_ids("mixer"))
    return [round(entry["cuckoo_mixer_reserved_seats"]) for entry in metrics]


def fill_cluster(cluster):
    free_seats = cluster.call_api("/v1/status")["seat_capacity"] - sum(list_reserved_seats(cluster))
    for _ in range(free_seats // ROOM_SEATS):
        cluster.create_room(ROOM_SEATS)


def drain_mixer(prefix, base_port, has_earlier_restart):
    """Returns the most seats that one mixer served, and the seconds for which it was too many."""
    with Deployment(
        prefix, base_port, settings={"mixer": {"thread_seat_limit": SEAT_LIMIT}}
    ) as cluster:
        cluster.start_cluster()
        time.sleep(2)
        fill_cluster(cluster)
        capacity = max(list_reserved_seats(cluster))
        time.sleep(1)
        rooms = [
            room for room in cluster.call_api("/v1/rooms")["rooms"] if room["primary"] == "mixer-0"
        ]
        for room in rooms[2:]:
            cluster.send_command(room["room_id"], "close")
        time.sleep(2)
        if has_earlier_restart:
            cluster.stop_node("mixer-0")
            cluster.start_node("mixer-0")
            cluster.wait_for_nodes()
            wait_until(lambda: max(list_reserved_seats(cluster)) <= capacity, 40, "the rebalancing")
        time.sleep(2)
        fill_cluster(cluster)
        time.sleep(10)

        samples = [list_reserved_seats(cluster)]
        cluster.start_cli("node", "drain", "mixer-2")
        for _ in range(125):
            time.sleep(SAMPLE_INTERVAL_S)
            samples.append(list_reserved_seats(cluster))
        print(f"has_earlier_restart={has_earlier_restart}: seats every 2 s {samples[::10]}")
        peaks = list(map(max, samples))
        return max(peaks), SAMPLE_INTERVAL_S * sum(peak > SEAT_LIMIT + ROOM_SEATS for peak in peaks)


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: drain_mixer(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    figure = (
        f"one mixer served up to {case[0]} seats, with a limit of {SEAT_LIMIT}, and too many for "
        f"{case[1]:.1f} s (control: {control[0]} seats)"
    )
    return Verdict(case[1] == 0, figure, control[1] == 0)


if __name__ == "__main__":
    run_script(check_case, 20000)
