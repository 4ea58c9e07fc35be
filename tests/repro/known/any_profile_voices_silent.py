"""Three rooms with codec_profile "any" share one otherwise idle mixer. In each, seven members talk
in wideband Opus at 32 kbit/s, and a listener on libcuckoo measures which of them it hears.

Right: all 21 voices are heard. Control: the members use the standard encoder settings.
"""

import collections

import fault_cluster
import tone_senders

ROOM_COUNT, SENDER_COUNT = 3, 7


def run_scenario(cluster, has_trigger):
    cluster.start_cluster()
    rooms_by_primary = collections.defaultdict(list)
    for _ in range(3 * ROOM_COUNT):
        room = cluster.open_room(seat_count=8, codec_profile="any")
        rooms_by_primary[room.get_state()["primary"]].append(room)
    rooms = max(rooms_by_primary.values(), key=len)[:ROOM_COUNT]
    for room in rooms:
        tone_senders.join_members(room, SENDER_COUNT, "wideband" if has_trigger else "standard")
    counts = tone_senders.count_audible_voices(rooms)
    return (
        min(counts) == SENDER_COUNT,
        f"of {SENDER_COUNT} voices a room, the listeners hear {counts}",
    )


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 21000)
