"""A user sings, leaves, and is erased with is_complete true. The room stays open.

The script reads etcd's current values as an operator can, and decrypts them with the secret of the
cluster that it started.

Right: 30 s later no current value has the user id. Control: the room is closed before the erasure.
The figure also counts the values with the id in etcd's write-ahead log, which docs/etcd.md allows.
"""

import contextlib
import hashlib
import hmac
import re

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

import fault_cluster
import stage
import wire_client

USER_ID = "erased-user-4711"
ENVELOPE_HEADER_BYTES = 18


def run_scenario(cluster, has_trigger):
    cluster.start_cluster()
    secret_line = (cluster.secrets_directory / "cluster-secret").read_bytes().splitlines()[0]
    secret = hashlib.sha256(secret_line).digest()

    def has_user_id(key, value):
        header, body = value[:ENVELOPE_HEADER_BYTES], value[ENVELOPE_HEADER_BYTES:]
        cipher_key = hmac.digest(secret, b"cuckoo etcd value 1\0" + header + key, "sha256")[:16]
        with contextlib.suppress(InvalidTag, ValueError):
            value = AESGCM(cipher_key).decrypt(bytes(12), body, None)
        return USER_ID.encode() in value

    def count_current_values():
        return sum(has_user_id(key, value) for key, value, _ in cluster.read_etcd_range("/cuckoo/"))

    room = cluster.open_room()
    wire_client.MixerSession(wire_client.HttpMember(room, "friend", role="listener"))
    cluster.record_take([USER_ID], room_id=room.id)
    if not has_trigger:
        room.send_command("close")
    stage.wait_until(
        lambda: cluster.call_api(f"/v1/users/{USER_ID}", method="DELETE")["is_complete"],
        30,
        "the erasure",
    )
    stage.poll_until(lambda: count_current_values() == 0, 30, 1)
    log_count = 0
    for path in cluster.get_data_directory("etcd-0").glob("member/wal/*.wal"):
        reader = wire_client.Reader(path.read_bytes())
        for match in re.finditer(rb"(/cuckoo/v1/rooms/[0-9a-f]{16})\x12", reader.data):
            reader.offset = match.end()
            size = reader.read_varint()
            log_count += has_user_id(match[1], reader.data[reader.offset:reader.offset + size])
    count = count_current_values()
    return (
        count == 0,
        f"{count} current values and {log_count} log entries of etcd have the erased id",
    )


if __name__ == "__main__":
    fault_cluster.run_control_and_case(run_scenario, 20200)
