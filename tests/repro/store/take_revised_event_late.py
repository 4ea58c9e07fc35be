"""The store that seals a take's second revision is killed just after it has sent the new state out.

The other two stores apply the state, so revision 2 is readable at once. The script times the kill
by watching the revision's key in etcd, read-only.

Right: the event take_revised follows within 30 s of the late upload. Control: no store is killed.
"""

import os
import signal
import subprocess
import time

import stage
import store_cluster
import upload_client

STORE_IDS = ["store-0", "store-1", "store-2"]


def watch_revision_keys(cluster):
    config = cluster.read_node_config("store-0")
    command = [
        *(
            "etcdctl",
            "--endpoints",
            config["etcd_endpoints"][0],
            "--cacert",
            config["etcd_ca_file"],
        ),
        *("--cert", config["etcd_cert_file"], "--key", config["etcd_key_file"]),
        *("watch", "--prefix", "/cuckoo/v1/rooms/revisions/"),
    ]
    cluster.processes.append(subprocess.Popen(["timeout", "60", *command], stdout=subprocess.PIPE))
    return cluster.processes[-1]


def run_scenario(cluster, kills_sealer):
    cluster.start_cluster()
    room = cluster.create_room()
    singer = upload_client.UploadingSinger(room, "alto")
    stage.sleep_until(room.play_song() + 2)
    singer.upload_frames(0, [b"\xf8\xff\xfe"] * 50)
    singer.leave_room()
    room.send_command("stop")
    room.wait_for_take()
    cursor = cluster.call_api("/v1/events")["cursor"]
    watch = watch_revision_keys(cluster)
    time.sleep(1)

    status, body = singer.upload_frames(50, [b"\xf8\xff\xfe"] * 25)
    if status != 200:
        raise RuntimeError(f"the late upload got {status}: {body}")
    upload_time = time.monotonic()
    watch.stdout.readline()
    if kills_sealer:
        time.sleep(0.003)
        os.kill(cluster.pids_by_node[STORE_IDS[int(room.id, 16) % 3]], signal.SIGKILL)
    watch.terminate()
    stage.wait_until(lambda: room.get_take()["revision"] == 2, 60, "revision 2")
    readable_s = time.monotonic() - upload_time
    events = []
    while "take_revised" not in events and time.monotonic() < upload_time + 120:
        page = cluster.call_api(f"/v1/events?cursor={cursor}&wait_s=1")
        cursor, events = page["cursor"], [event["type"] for event in page["events"]]
    event_s = time.monotonic() - upload_time
    return event_s <= 30, (
        f"revision 2 was readable {readable_s:.1f} s after the upload, and take_revised came after "
        f"{event_s:.1f} s (limit 30 s)"
    )


if __name__ == "__main__":
    store_cluster.run_control_and_case(run_scenario, 13600)
