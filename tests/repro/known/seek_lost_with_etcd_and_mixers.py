"""The backend seeks in six rooms. 15 ms after the responses, all mixers crash and etcd loses its
data.

The singers, on libcuckoo with a spool, have heard of the seek and sing on. A new etcd starts after
8 s. The stores run throughout and recover the takes, and the singers upload their frames.

Right: no frame is abandoned. Control: the crash comes 2 s after the responses.
"""

import time

import client_app
import fault_cluster
import stage

ROOM_COUNT = 6


def run_scenario(cluster, has_trigger):
    def join_singer(room):
        spool_directory = cluster.directory / f"spool-{room.id}"
        return client_app.join_app(room, "ann", tone_hz=400, spool_directory=spool_directory)

    cluster.start_cluster()
    rooms = [cluster.open_room() for _ in range(ROOM_COUNT)]
    singers = stage.map_in_parallel(join_singer, rooms)
    stage.map_in_parallel(stage.Room.play_song, rooms)
    time.sleep(2)
    stage.map_in_parallel(lambda room: room.send_command("seek", frame_index=1000), rooms)
    time.sleep(0.015 if has_trigger else 2)
    mixer_ids = cluster.list_node_ids("mixer")
    cluster.kill_nodes(*mixer_ids)
    cluster.processes["etcd-0"].kill()
    time.sleep(8)
    cluster.replace_etcd_cluster()
    for mixer_id in mixer_ids:
        cluster.start_node(mixer_id)
    for room in rooms:
        room.wait_for_take(120)
    stage.wait_until(lambda: all(s.get_status()["end_result"] for s in singers), 60, "the uploads")
    time.sleep(8)
    statuses = [singer.get_status() for singer in singers]
    abandoned_counts = [status["abandoned_frame_count"] for status in statuses]
    return not any(abandoned_counts), (
        f"the singers abandoned {abandoned_counts} frames; the takes have "
        f"{[len(room.list_stored_frames('ann')) for room in rooms]}, and "
        f"{sum(room.get_take()['is_complete'] for room in rooms)} are complete"
    )


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 20400)
