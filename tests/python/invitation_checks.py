"""The part of api_test.py that covers invitations."""

import json
import subprocess
import tempfile
import unittest
from typing import Any

from local_cluster import Cluster, wait_until
from protocol_client import Client
from singing import make_packet, run_clients


def join_guest(cluster: Cluster, invitation: Any, name: str) -> tuple[Any, Client]:
    guest = cluster.call_api("create_guest", {"name": name}, bearer=invitation["token"])
    return guest, Client(cluster.url, guest["ticket"], lambda stamp: make_packet(name, stamp))


def decode_qr_codes(text: str) -> list[str]:
    """Draws the block characters of `text` on a dark background, and scans them."""
    halves = {"█": (1, 1), "▀": (1, 0), "▄": (0, 1)}
    scale, width = 4, 80
    rows = [bytes(255 * halves.get(character, (0, 0))[half]
                  for character in line.ljust(width)[:width] for _ in range(scale)) * scale
            for line in text.splitlines() for half in (0, 1)]
    with tempfile.NamedTemporaryFile(suffix=".pgm") as image:
        image.write(f"P5 {width * scale} {len(rows) * scale} 255\n".encode() + b"".join(rows))
        image.flush()
        command = ["zbarimg", "--quiet", "--raw", "--nodbus", image.name]
        return subprocess.check_output(command, text=True).split()


def check_invite_command(test: unittest.TestCase, cluster: Cluster) -> None:
    output = cluster.run_cli("room", "invite", "--origin", "https://stage.example").stdout
    room_id = output.split()[1]
    invitations = json.loads(cluster.run_cli("room", "invitations", room_id, "--json").stdout)
    urls = ["https://stage.example" + entry["page_path"] for entry in invitations["invitations"]]
    test.assertEqual([line for line in output.splitlines() if line.startswith("https")], urls)
    test.assertCountEqual(decode_qr_codes(output), urls)
    host, singer = invitations["invitations"]
    test.assertEqual((host["role"], singer["role"]), ("host", "singer"))
    revocation = cluster.run_cli("room", "revoke", room_id, str(host["invitation_id"]))
    test.assertEqual(revocation.returncode, 0)
    test.assertEqual(cluster.call_api("list_invitations", room_id=room_id)["invitations"], [singer])

    def get_status(invitation: Any) -> int:
        return cluster.call_operation("get_invitation", bearer=invitation["token"]).status

    test.assertEqual([get_status(host), get_status(singer)], [403, 200])
    test.assertEqual(get_status({"token": singer["token"][:-4]}), 401)
    short = cluster.call_api("create_invitation", {"expires_in_s": 3}, room_id=room_id)
    wait_until(lambda: get_status(short) == 401)
    cluster.call_api("send_command", {"kind": "close"}, room_id=room_id)
    test.assertEqual(get_status(singer), 404)
    wait_until(lambda: get_status(singer) == 429)


def check_guests(test: unittest.TestCase, cluster: Cluster) -> None:
    call_api, call_operation = cluster.call_api, cluster.call_operation
    room_id = call_api("create_room", {"only_hosts_command": True})["room_id"]
    host_link, repeated_link = (
        call_api("create_invitation", {"role": "host"}, room_id=room_id, idempotency_key="host")
        for _ in range(2))
    test.assertEqual(host_link, repeated_link)
    for name in ("", " ", "a\nb", "x" * 129, "a\x9bb", "a\u2028b", "\xa0\u3000", "\u200b"):
        response = call_operation("create_guest", {"name": name}, host_link["token"])
        test.assertEqual(response.status, 400)
    host, host_client = join_guest(cluster, host_link, "Ana")
    link = call_api("create_member_invitation", bearer=host["ticket"])
    test.assertEqual(call_api("list_member_invitations", bearer=host["ticket"]),
                     {"invitations": [link]})
    guest, guest_client = join_guest(cluster, link, "Ana")
    members = call_api("get_member_room", bearer=guest["ticket"])["members"]
    test.assertEqual([member["user_id"] for member in members],
                     [host["user_id"], guest["user_id"]])
    for operation in ("create_member_invitation", "list_member_invitations"):
        test.assertEqual(call_operation(operation, bearer=guest["ticket"]).status, 403)
    test.assertEqual(call_operation("join_room", bearer=link["token"]).status, 401)
    backend_ticket = call_api("create_ticket", {"user_id": "Ana"}, room_id=room_id)["ticket"]
    renewal = {"name": "Ana", "previous_tickets": ["forged", backend_ticket, guest["ticket"]]}
    test.assertEqual(call_api("create_guest", renewal, bearer=link["token"])["user_id"],
                     guest["user_id"])
    renewal = {"name": "Ana", "previous_tickets": [host["ticket"]]}
    test.assertNotEqual(call_api("create_guest", renewal, bearer=link["token"])["user_id"],
                        host["user_id"])
    renewal = {"name": "Ana", "previous_tickets": [guest["ticket"]] * 17}
    test.assertEqual(call_operation("create_guest", renewal, link["token"]).status, 400)

    def request_link(member: Any, take_id: str) -> Any:
        return call_operation("create_member_link", bearer=member["ticket"], take_id=take_id)

    with run_clients(host_client, guest_client):
        take_id = f"{room_id}-{host_client.send_command('play')['sequence']}"
        test.assertEqual(request_link(guest, take_id).status, 409)
        wait_until(lambda: call_api("get_room", room_id=room_id).get("frame_index", 0) > 10)
        host_client.send_command("stop")
        wait_until(lambda: call_api("get_take", take_id=take_id)["state"] == "finished")
    token = request_link(guest, take_id).body["token"]
    test.assertEqual(len(call_api("get_take", take_id=take_id, token=token)["stems"]), 2)
    test.assertEqual(request_link(guest, "1" * 16 + "-2").status, 403)
    late_guest = call_api("create_guest", {"name": "Bo"}, bearer=link["token"])
    join_request = {"instance_id": "1" * 16, "protocol_version": 2}
    call_api("join_room", join_request, bearer=late_guest["ticket"])
    test.assertEqual(request_link(late_guest, take_id).status, 403)

    removal = {"kind": "remove", "user_id": guest["user_id"], "revokes_invitation": True}
    call_api("send_member_command", removal, bearer=host["ticket"])
    test.assertEqual(call_operation("create_guest", {"name": "Cy"}, link["token"]).status, 403)
    test.assertEqual(request_link(guest, take_id).status, 403)
    test.assertEqual(call_operation("get_member_room", bearer=guest["ticket"]).status, 403)
    wait_until(lambda: call_api("erase_user", user_id=guest["user_id"])["is_complete"])
    participants = call_api("get_take", take_id=take_id)["description"]["participants"]
    test.assertEqual([entry["user_id"] for entry in participants if entry["name"]],
                     [host["user_id"]])
    call_api("send_command", {"kind": "close"}, room_id=room_id)
