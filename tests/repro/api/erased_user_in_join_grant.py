"""A user joins and leaves a room and is erased, with `is_complete: true`. A user who first joins
after that then resumes the session, as a client does after a network outage.

Right: the past events in the answer have neither the erased user's id nor name (P8).
Control: the event feed has lost the id.
"""

import json

import stage
import upload_singer

USER_ID, NAME = "alice@example.test", "Alice Example"


def check_case(cluster):
    cursor = cluster.call_api("/v1/events")["cursor"]
    room = cluster.create_room()
    ticket = cluster.call_api(f"/v1/rooms/{room.id}/tickets", {"user_id": USER_ID, "name": NAME})
    upload_singer.UploadSinger(room, USER_ID, ticket["ticket"])
    room.send_command("leave", ticket["ticket"], flag=True)
    stage.wait_until(lambda: cluster.run_cli("user", "erase", USER_ID)[0] == 0, 20, "the erasure")

    newcomer = upload_singer.UploadSinger(room, "bob")
    body = {"instance_id": newcomer.instance_id, "protocol_version": 2, "is_resumption": True}
    grant_text = json.dumps(cluster.call_api("/v1/member/join", body, newcomer.ticket))
    feed_text = json.dumps(cluster.call_api(f"/v1/events?cursor={cursor}"))
    print(f"control: the feed has the id {feed_text.count(USER_ID)} times")
    counts = grant_text.count(USER_ID), grant_text.count(NAME)
    figure = "the join's answer has the erased id {} times and the name {} times".format(*counts)
    return stage.Verdict(counts == (0, 0), figure, USER_ID not in feed_text)


if __name__ == "__main__":
    stage.run_case(check_case, 19800)
