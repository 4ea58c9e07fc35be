"""A room's three mixers crash after a seek has committed in etcd and before they hear of that.

A proxy holds etcd's responses to the mixers for those milliseconds. Three other mixers run on, and
the room is placed again.

Right: the singer on libcuckoo hears of the seek before it reaches the position left, or never.
Control: the mixers crash 2 s after the seek.
"""

import contextlib
import threading
import time

import client_app
import fault_cluster
import stage


def run_scenario(cluster, has_trigger):
    etcd_proxy = cluster.insert_etcd_proxy("mixer")
    cluster.start_cluster(mixer_count=6)
    room = cluster.open_room()
    singer = client_app.join_app(room, "ann", tone_hz=400)
    stage.sleep_until(room.play_song() + 3)
    state = room.get_state()

    def send_seek():
        with contextlib.suppress(stage.ApiError):
            room.send_command("seek", frame_index=5000)

    def read_room_record():
        return [
            entry
            for entry in cluster.read_etcd_range("/cuckoo/v1/rooms/")
            if room.id.encode() in entry[0]
        ]

    record = read_room_record()
    if has_trigger:
        etcd_proxy.on_request = (
            lambda data: room.id.encode() in data and etcd_proxy.forwards_responses.clear()
        )
    threading.Thread(target=send_seek, daemon=True).start()
    if not stage.poll_until(lambda: read_room_record() != record, 5, 0.002):
        raise TimeoutError("the seek did not commit within 5 s")
    if not has_trigger:
        time.sleep(2)
    cluster.kill_nodes(state["primary"], *state["standbys"])
    etcd_proxy.on_request = lambda data: None
    etcd_proxy.forwards_responses.set()
    time.sleep(25)
    seeks = [event for event in singer.call_device("get_events") if event["command"] == "SEEK"]
    if not seeks:
        return has_trigger, "the singer got no seek"
    recording = singer.get_recording()
    position = (
        recording.positions[recording.times < seeks[0]["time"] - 0.1][-1] + stage.SAMPLE_RATE // 10
    )
    notice_s = (seeks[0]["position_left"] - position) / stage.SAMPLE_RATE
    return notice_s > 0, (
        f"the seek was announced {abs(notice_s):.2f} s {'before' if notice_s > 0 else 'after'} its "
        "position"
    )


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 20000)
