"""A user is erased, with `is_complete: true`, while one coordinator has lost its connections to
etcd.

Right: 10 s later, that coordinator's event feed fails or lacks the user's id (P8, S9).
Control: the same erasure without the outage.
"""

import json
import time

import api_support
import stage
import upload_singer


def check_case(cluster):
    url, link = api_support.insert_etcd_proxy(cluster, 2)

    def count_remaining_ids(user_id, has_outage):
        cursor = cluster.call_api("/v1/events")["cursor"]
        room = cluster.create_room()
        room.send_command("leave", upload_singer.UploadSinger(room, user_id).ticket, flag=True)
        time.sleep(2)
        link.is_offline = has_outage
        time.sleep(2)
        erasure = api_support.send_request(cluster, "DELETE", f"/v1/users/{user_id}")
        time.sleep(10)
        page = api_support.send_request(cluster, "GET", f"/v1/events?cursor={cursor}", url=url)
        print(f"outage {has_outage}: erasure {erasure.body}; the feed has status {page.status}")
        return json.dumps(page.body).count(user_id) if erasure.body.get("is_complete") else 0

    control_count, count = count_remaining_ids("alice", False), count_remaining_ids("carol", True)
    figure = f"10 s after a complete erasure, the feed has the user's id {count} times"
    return stage.Verdict(count == 0, figure, control_count == 0)


if __name__ == "__main__":
    stage.run_case(check_case, 18500)
