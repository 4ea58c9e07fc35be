"""A room was created, but the answer was lost. The backend's next attempt, on another coordinator,
has the same Idempotency-Key and `Elapsed-Ms: 500`. The cluster is healthy and empty.

Right: it returns the same room (A4), and with an unused key it admits a room (L15).
Control: `Elapsed-Ms: 400`.
"""

import api_support
import stage


def send_hedged_attempts(cluster, elapsed_ms):
    """Returns whether both attempts succeed, and their statuses."""

    def create_room(key, url, **headers):
        headers["Idempotency-Key"] = f"{key}-{elapsed_ms}"
        return api_support.send_request(cluster, "POST", "/v1/rooms", {}, headers, url)

    first = create_room("used", cluster.client_urls[0])
    retry, fresh = (
        create_room(key, cluster.client_urls[1], **{"Elapsed-Ms": str(elapsed_ms)})
        for key in ("used", "unused")
    )
    is_correct = retry.body.get("room_id") == first.body["room_id"] and fresh.status == 201
    return is_correct, f"the used key gets status {retry.status}, an unused key {fresh.status}"


def check_case(cluster):
    cluster.create_room()
    is_control_correct, control_figure = send_hedged_attempts(cluster, 400)
    print("control:", control_figure)
    return stage.Verdict(*send_hedged_attempts(cluster, 500), is_control_correct)


if __name__ == "__main__":
    stage.run_case(check_case, 18700)
