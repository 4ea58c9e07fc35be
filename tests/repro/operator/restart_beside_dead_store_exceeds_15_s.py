"""store-0 is killed, and store-1 is restarted.

Trigger: the restart follows the kill at once.
Expected (S14): a take is unavailable for at most 15 s after the restart.
Control: the restart is 20 s after the kill.
"""

import signal
import time

from deployment import Deployment, map_in_parallel, poll_until, run_script, send_request
from stage import Verdict


def measure_outage(prefix, base_port, has_trigger):
    with Deployment(prefix, base_port) as cluster:
        [take_id] = cluster.start_cluster().record_takes(1)
        url = f"{cluster.api_urls[0]}/v1/takes/{take_id}"
        headers = {"Authorization": f"Bearer {cluster.api_key}"}
        cluster.stop_node("store-0", signal.SIGKILL)
        time.sleep(0 if has_trigger else 20)
        cluster.stop_node("store-1")
        cluster.start_node("store-1")
        start_time = time.monotonic()
        poll_until(lambda: send_request(url, headers=headers, timeout_s=0.2)[0] == 200, 60, 0.02)
        duration_s = time.monotonic() - start_time
        return duration_s <= 15, f"unavailable for {duration_s:.1f} s"


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: measure_outage(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    return Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    run_script(check_case, 20600)
