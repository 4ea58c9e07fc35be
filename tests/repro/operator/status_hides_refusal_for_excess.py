"""One mixer of a full cluster is restarted by SIGTERM. The six mixers are in two racks.

Expected (O9): `refusal_reason` is set while a room of 8 seats is refused.
Control: the same cluster before the restart.
"""

import time

from deployment import Deployment, run_script, wait_until
from stage import Verdict

MIXER_COUNT = 6
SAMPLE_COUNT = 40


def count_hidden_refusals(cluster):
    """Counts the refusals between two statuses that both lack refusal_reason."""
    hidden_count = 0
    for _ in range(SAMPLE_COUNT):
        earlier = cluster.call_api("/v1/status")
        status, content = cluster.try_api("/v1/rooms", {"seat_count": 8})
        time.sleep(0.3)
        later = cluster.call_api("/v1/status")
        if status == 503 and not earlier.get("refusal_reason") and not later.get("refusal_reason"):
            hidden_count += 1
            if hidden_count == 1:
                print(content, f"{later['reserved_seats']} of {later['seat_capacity']} seats")
    return hidden_count


def check_case(prefix, base_port):
    settings = {
        f"mixer-{index}": {"rack": f"rack-{index // 3}", "thread_seat_limit": 400}
        for index in range(MIXER_COUNT)
    }
    with Deployment(prefix, base_port, settings=settings) as cluster:
        cluster.start_cluster(mixer_count=MIXER_COUNT)
        time.sleep(5)
        refusal_count = 0
        while refusal_count < 20:
            status, _ = cluster.try_api("/v1/rooms", {"seat_count": 8})
            refusal_count = 0 if status == 201 else refusal_count + 1
            time.sleep(0.005 if status == 201 else 0.1)
        control_count = count_hidden_refusals(cluster)
        cluster.stop_node("mixer-0")
        cluster.start_node("mixer-0")
        wait_until(lambda: cluster.is_ready("mixer-0"), 30, "/readyz of mixer-0")
        hidden_count = count_hidden_refusals(cluster)
    return Verdict(
        hidden_count <= 2,
        f"{hidden_count} of {SAMPLE_COUNT} rooms are refused without a refusal_reason "
        f"(control: {control_count})",
        control_count <= 2,
    )


if __name__ == "__main__":
    run_script(check_case, 20800)
