"""A user's erasure is requested while two of three stores are down.

Right: if the answer is 503 `unavailable`, it had no effect, so the feed still has the user's id
(A3).
Control: the id of a user whose erasure was not requested.
"""

import json
import signal
import time

import api_support
import stage
import upload_singer


def check_case(cluster):
    cursor = cluster.call_api("/v1/events")["cursor"]
    room = cluster.create_room()
    for user_id in ("alice", "carol"):
        room.send_command("leave", upload_singer.UploadSinger(room, user_id).ticket, flag=True)
    for node_id in ("store-0", "store-1"):
        api_support.stop_process(api_support.find_node_pid(cluster, node_id), signal.SIGKILL)
    status = api_support.send_request(cluster, "DELETE", "/v1/users/alice").status
    time.sleep(1)
    feed_text = json.dumps(api_support.read_feed(cluster, cursor))
    figure = (
        f"the erasure gets status {status}; the feed has the id {feed_text.count('alice')} of 2 "
        "times"
    )
    return stage.Verdict(status != 503 or "alice" in feed_text, figure, "carol" in feed_text)


if __name__ == "__main__":
    stage.run_case(check_case, 19800)
