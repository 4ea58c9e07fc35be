"""A mixer is moved to another machine: the new process starts, with its id, before the old stops.

Trigger: a second mixer registers as mixer-0 while the first runs on with rooms that are empty.
Expected (L12, L13, C2): the second is refused, or the rooms move. Either way, they accept
joins and commands.
Control: the first mixer is killed when the second starts.
"""

import signal
import time

from deployment import Deployment, map_in_parallel, run_script
from stage import Verdict

ROOM_COUNT = 9
SETTLE_S = 25
DUPLICATE_SETTINGS = {"mixer-3": {"id": "mixer-0", "rack": "rack-0"}}


def count_unusable_rooms(prefix, base_port, keeps_first_mixer):
    """Returns the count of rooms in which both a join and a command fail."""
    with Deployment(prefix, base_port, settings=DUPLICATE_SETTINGS) as cluster:
        cluster.start_cluster()
        room_ids = [cluster.create_room() for _ in range(ROOM_COUNT)]
        if not keeps_first_mixer:
            cluster.stop_node("mixer-0", signal.SIGKILL)
        cluster.start_node("mixer-3")
        time.sleep(SETTLE_S)

        def send_requests(room_id):
            ticket = cluster.call_api(f"/v1/rooms/{room_id}/tickets", {"user_id": "ann"})["ticket"]
            join = {"instance_id": f"{1:016x}", "protocol_version": 2}
            return (
                cluster.try_api("/v1/member/join", join, token=ticket)[0],
                cluster.try_api(f"/v1/rooms/{room_id}/commands", {"kind": "play"})[0],
            )

        statuses = map_in_parallel(send_requests, room_ids)
        unreachable_count = cluster.call_api("/v1/status")["unreachable_room_count"]
        print(
            f"keeps_first_mixer={keeps_first_mixer}: {statuses}, unreachable_room_count "
            f"{unreachable_count}, {cluster.get_node_states()}"
        )
        return sum(200 not in pair for pair in statuses)


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: count_unusable_rooms(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    figure = (
        f"{case} of {ROOM_COUNT} rooms accept no join and no command {SETTLE_S} s after the "
        f"second mixer's start (control: {control})"
    )
    return Verdict(case == 0, figure, control == 0)


if __name__ == "__main__":
    run_script(check_case, 25200)
