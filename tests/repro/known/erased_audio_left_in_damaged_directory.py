"""store-0 starts with a corrupt index and rebuilds, and store-1 restarts during those seconds.

Once every store is up again, the singer of an earlier take is erased.

Right: within 40 s, the erasure is complete and no store file has the singer's audio. Control:
store-1 does not restart.
"""

import time

import fault_cluster
import stage
import wire_client


def run_scenario(cluster, has_trigger, restarted_id="store-1"):
    cluster.start_cluster()
    room = cluster.open_room()
    singer = wire_client.HttpMember(room, "ann")
    take_number = fault_cluster.begin_take(room)
    time.sleep(2)
    payloads = fault_cluster.upload_frames(singer, take_number, 0, 50)
    fault_cluster.end_take(singer)
    room.wait_for_take()
    cluster.stop_node("store-0")
    for path in cluster.get_data_directory("store-0").glob("takes-*/index/MANIFEST-*"):
        content = bytearray(path.read_bytes())
        content[20] ^= 1
        path.write_bytes(content)
    cluster.start_node("store-0")
    time.sleep(1)
    if has_trigger:
        if restarted_id == "store-0":
            time.sleep(2.5)  # It has polled its peers by then, and its comparison takes 5 s.
        cluster.stop_node(restarted_id)
        cluster.start_node(restarted_id)
    time.sleep(3)
    cluster.wait_for_nodes()

    def is_erasure_complete(user_id):
        return cluster.call_api(f"/v1/users/{user_id}", method="DELETE")["is_complete"]

    def count_kept_frames():
        contents = [path.read_bytes() for path in cluster.directory.glob("store-*/**/*.segment")]
        return sum(any(payload in content for content in contents) for payload in payloads)

    is_correct = stage.poll_until(
        lambda: is_erasure_complete("ann") and not count_kept_frames(), 40, 1
    )
    return is_correct, (
        f"{count_kept_frames()} of {len(payloads)} erased frames are on disk; is_complete is "
        f"{is_erasure_complete('ann')}, and {is_erasure_complete('stranger')} for a user who never "
        "sang"
    )


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 21000)
