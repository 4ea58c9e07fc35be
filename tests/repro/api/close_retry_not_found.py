"""A `close` command is repeated after 1 s (the API's Retry-After), with the same Idempotency-Key.

Right: the retry returns the first result, as it is the room's last command (C5, A1).
Control: the same with `set_song`.
"""

import time

import api_support
import stage


def repeat_command(cluster, command):
    """Returns the retry's status, and whether it returned the first result."""
    path, headers = f"/v1/rooms/{cluster.create_room().id}/commands", {"Idempotency-Key": "attempt"}
    first = api_support.send_request(cluster, "POST", path, command, headers)
    time.sleep(1)
    retry = api_support.send_request(
        cluster, "POST", path, command, headers, cluster.client_urls[1]
    )
    return retry.status, first.status == retry.status == 200 and first.body == retry.body


def check_case(cluster):
    control_status, is_control_equal = repeat_command(cluster, {"kind": "set_song"})
    print(f"control: status {control_status}")
    status, is_equal = repeat_command(cluster, {"kind": "close"})
    return stage.Verdict(is_equal, f"the retry of close gets status {status}", is_control_equal)


if __name__ == "__main__":
    stage.run_case(check_case, 18900)
