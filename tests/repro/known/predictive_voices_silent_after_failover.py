"""A full cluster of three mixers has `standard` rooms with every seat taken. In two rooms, the
members leave libopus's prediction on, as is its default, and are heard. Then another mixer crashes.

Right: every voice is still heard. Control: the members use the standard encoder settings.
"""

import time

import fault_cluster
import stage
import tone_senders

MEASURED_ROOM_COUNT = 2


def run_scenario(cluster, has_trigger):
    cluster.settings["mixer"] = {"thread_seat_limit": 12}
    cluster.start_cluster()
    rooms = [cluster.open_room()]
    for _ in range(40):
        status, content = cluster.try_api("/v1/rooms", {"seat_count": 4})
        if 200 <= status < 300:
            rooms.append(stage.Room(cluster, content["room_id"]))
        time.sleep(0.1)
    measured_rooms = [room for room in rooms if room.get_state()["primary"] == "mixer-0"]
    measured_rooms = measured_rooms[:MEASURED_ROOM_COUNT]
    for room in rooms:
        if room in measured_rooms:
            tone_senders.join_members(room, 3, "predictive" if has_trigger else "standard")
        else:
            tone_senders.join_members(room, 4, "standard", has_listener=False)
    first_counts = tone_senders.count_audible_voices(rooms, 4)
    if first_counts != [3] * MEASURED_ROOM_COUNT:
        raise RuntimeError(f"before the crash, the listeners heard {first_counts} of 3 voices each")
    moved_rooms = [room for room in rooms if room.get_state()["primary"] == "mixer-2"]
    cluster.kill_nodes("mixer-2")
    for room in moved_rooms:  # These senders do not follow a failover, so they join again.
        stage.wait_until(lambda: room.get_state()["primary"] != "mixer-2", 20, "the takeover")
        tone_senders.join_members(room, 4, "standard", has_listener=False)
    second_counts = tone_senders.count_audible_voices(rooms)
    return second_counts == first_counts, (
        f"with {len(rooms)} rooms, listeners on a surviving mixer hear {first_counts} voices "
        "before "
        f"the crash and {second_counts} after it"
    )


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 21200)
