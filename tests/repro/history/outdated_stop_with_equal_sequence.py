"""A partition leaves a singer with one standby, which takes over. The primary stops the take.

While that take waits for the singer, etcd loses its data and the other two mixers restart, so the
stores seal it. Trigger: the partition heals. Control: the standby is killed first.
Expected (O17, S6, A9, C7): the take ends at the acknowledged stop.
"""

import shutil
import time

from testbed import run_case, wait_until

SONG_FRAME_COUNT = 12000


def replace_etcd(testbed):
    for name in testbed.list_nodes("etcd"):
        testbed.stop_node(name)
    for name in testbed.list_nodes("etcd"):
        flags = dict(flag.split("=", 1) for flag in testbed.commands[name] if "=" in flag)
        shutil.rmtree(f"{flags['--data-dir']}/member")
        testbed.start_node(name)


def measure_stop_error(testbed, has_trigger):
    """Returns the ticks between the acknowledged stop and the stop of the newest revision."""
    room_id = testbed.create_room()
    singer = testbed.join_phone(room_id, f"ann-{has_trigger}")
    friend = testbed.join_phone(room_id, f"bob-{has_trigger}", slot=1)
    testbed.send_command(room_id, "set_song", song={"id": "s", "frame_count": SONG_FRAME_COUNT})
    take_id = f"{room_id}-{testbed.send_command(room_id, 'play')['sequence']}"
    time.sleep(3)
    standby = testbed.require_api("GET", f"/v1/rooms/{room_id}")["standbys"][-1]
    cut_id = testbed.cut_links([singer.device, standby], [*testbed.list_nodes(), friend.device])
    stop = testbed.send_command(room_id, "stop")
    time.sleep(4)
    other_mixers = [name for name in testbed.list_nodes("mixer") if name != standby]
    for name in other_mixers:
        testbed.stop_node(name)
    replace_etcd(testbed)
    for name in other_mixers:
        testbed.start_node(name)
    takes = [testbed.wait_for_take(take_id, 120)]
    if not has_trigger:
        testbed.stop_node(standby)
        testbed.start_node(standby)
    testbed.restore_links(cut_id)
    wait_until(testbed.is_healthy, 60, "every node to be up")
    time.sleep(20)
    takes.append(testbed.wait_for_take(take_id))
    print(f"has_trigger={has_trigger}: stop at sequence {stop['sequence']}, tick {stop['tick']}")
    for take in takes:
        stems = [(stem["ranges"], stem["holes"]) for stem in take["stems"]]
        last_segment = take["description"]["segments"][-1]
        print(f"revision {take['revision']}: {take['frame_count']} frames, {last_segment}, {stems}")
    return abs(last_segment["start_tick"] - stop["tick"])


def check_case(testbed):
    error, control_error = measure_stop_error(testbed, True), measure_stop_error(testbed, False)
    figure = f"the take stops {error} ticks from the acknowledged stop (control: {control_error})"
    return error < 50, figure, control_error < 50


if __name__ == "__main__":
    run_case(check_case, 10000, up_arguments=["--thread-seat-limit=400"])
