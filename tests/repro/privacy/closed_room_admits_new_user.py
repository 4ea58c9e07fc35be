"""A room is closed while its take is still being saved. A user who never joined it then joins.

The user's ticket was issued before the close, and the request sets is_resumption.

Right: the join is refused. Control: the same join without is_resumption.
"""

import os

import stage
import wire_client


def check_case(cluster):
    room = cluster.create_room()
    wire_client.MixerSession(wire_client.HttpMember(room, "singer"))
    ticket = room.create_ticket("stranger")
    room.play_song()
    room.send_command("close")

    def send_join(is_resumption):
        body = {
            "protocol_version": 2,
            "instance_id": os.urandom(8).hex(),
            "is_resumption": is_resumption,
        }
        return wire_client.send_request(
            cluster.api_url, "POST", "/v1/member/join", ticket, body
        ).status

    control_status, status = send_join(False), send_join(True)
    return stage.Verdict(
        400 <= status < 500,
        f"the join of the closed room got status {status} (control: {control_status})",
        400 <= control_status < 500,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 23900)
