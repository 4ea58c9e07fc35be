"""Shows that docs/protocol.md is enough to sing, save and fail over."""

import base64
import os
import signal
import unittest
import urllib.error
import urllib.request

from local_cluster import start_cluster, wait_until
from protocol_client import Client
from singing import join_room, run_clients


def wait_until_heard(listener: Client, singers: list[Client], segment: int) -> None:
    seats = sum(1 << singer.member["seat_index"] for singer in singers)
    first_index = len(listener.mixes)
    wait_until(lambda: sum(mix.stamp.segment == segment and mix.mixed_seats == seats
                           for mix in listener.mixes[first_index:]) >= 25)


class ProtocolTest(unittest.TestCase):
    def test_sings_through_a_seek_and_a_mixer_crash(self) -> None:
        cluster = self.enterContext(start_cluster())
        room_id = cluster.call_api("create_room")["room_id"]
        singers = [join_room(cluster, room_id, user_id) for user_id in ("ana", "ben")]
        listener = join_room(cluster, room_id, "cho", "listener")
        with run_clients(*singers, listener):
            take_number = singers[0].send_command("play")["sequence"]
            take_id = f"{room_id}-{take_number}"
            wait_until_heard(listener, singers, take_number)
            segment = singers[1].send_command("seek", frame_index=5)["sequence"]
            wait_until_heard(listener, singers, segment)

            primary = cluster.call_api("get_room", room_id=room_id)["primary"]
            pids = {node["id"]: node["pid"] for node in cluster.call_api("get_status")["nodes"]}
            os.kill(pids[primary], signal.SIGKILL)
            wait_until_heard(listener, singers, segment)

            singers[0].send_command("stop")
            wait_until(lambda: cluster.call_api("get_take", take_id=take_id)["state"] == "finished")

        participants = cluster.call_api("get_take", take_id=take_id)["description"]["participants"]
        self.assertEqual([item["is_complete"] for item in participants], [True, True])
        page = cluster.call_api("list_frames", take_id=take_id)
        frames = page["frames"]
        while page_token := page.get("next_page_token"):
            page = cluster.call_api("list_frames", take_id=take_id, page_token=page_token)
            frames += page["frames"]
        expected_frames = [
            {
                "member_id": singer.member["id"],
                "segment": frame.stamp.segment,
                "frame_index": frame.stamp.frame_index,
                "payload": base64.b64encode(frame.packet).decode(),
            }
            for singer in singers
            for frame in singer.recorded_frames
        ]
        self.assertEqual(frames, expected_frames)

    def test_a_client_of_version_1_is_told_to_update(self) -> None:
        cluster = self.enterContext(start_cluster())
        room_id = cluster.call_api("create_room")["room_id"]
        ticket = cluster.call_api("create_ticket", {"user_id": "ana"}, room_id=room_id)["ticket"]
        headers = {"Authorization": f"Bearer {ticket}"}
        url = join_room(cluster, room_id, "ben").url + "/v1/member/join"
        request = urllib.request.Request(url, b'{"instance_id": "1111111111111111"}', headers)
        with self.assertRaises(urllib.error.HTTPError) as raised:
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10)
        self.assertEqual(raised.exception.code, 400)
        self.assertIn(b"wire protocol version 1", raised.exception.read())


if __name__ == "__main__":
    unittest.main()
