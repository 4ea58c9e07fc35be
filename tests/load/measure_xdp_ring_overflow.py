"""With AF_XDP, a stall shorter than the tolerated 250 ms must drop no frame that arrived in time.

Trigger: `cuckoo-harness run` with one mixer of one thread, a seat limit of 520, AF_XDP and 480
singers. The mixer is paused (SIGSTOP) for 200 ms, five times. The kernel keeps receiving.
Right result: `mix_complete` has no violation: each mix that is sent after a pause has the frames
that reached the mixer 2 ms before its deadline.
Control: the same pauses with `packet_io = "socket"`. It needs net.core.rmem_max of at least 4 MiB.
Needs root outside a PID namespace, and 2 CPUs.
"""

import re
import subprocess
import time
import tomllib

from harness_run import HarnessRun
from measurement import Verdict, run_measurement

WORKLOAD = """
name = "short-pauses"
seed = 1
duration_s = 11
[cluster]
mixers = 1
coordinators = 1
thread_seat_limit = 520
packet_io = "{packet_io}"
[links.wired]
delay_ms = 10
jitter_ms = 1
[[rooms]]
count = 120
links = {{ wired = 1.0 }}
audio_fraction = 0.001
""" + "".join(
    f'[[faults]]\nat_s = {at_s}\naction = "pause"\ntarget = "mixer:0"\nduration_s = 0.2\n'
    for at_s in range(4, 9)
)


def read_drop_count(run):
    (path,) = run.output_directory.glob("nodes-*/mixer-0/node.toml")
    address = tomllib.loads(path.read_text())["metrics_listen"]
    code = (
        f"import http.client; connection = http.client.HTTPConnection('{address}', timeout=5);"
        "connection.request('GET', '/metrics'); print(connection.getresponse().read().decode())"
    )
    command = ["nsenter", "-t", str(run.process.pid), "-n", "python3", "-c", code]
    text = subprocess.run(command, capture_output=True, text=True).stdout
    return re.findall(r"^cuckoo_udp_receive_drops_total\S* (\S+)", text, re.MULTILINE)


def count_violations(prefix, packet_io):
    with HarnessRun(prefix, WORKLOAD.format(packet_io=packet_io)) as run:
        time.sleep(10)
        drop_count = read_drop_count(run)
        check = run.wait_for_report()["checks"]["mix_complete"]
    print(f"{packet_io}: {check['violations']} of {check['cases']}; receive drops: {drop_count}")
    print(*check["examples"][:1])
    if check["cases"] == 0:
        raise RuntimeError("mix_complete has no cases")
    return check["violations"]


def measure(prefix):
    control_count = count_violations(prefix, "socket")
    case_count = count_violations(prefix, "xdp")
    figure = f"mix_complete violations: {case_count} with AF_XDP, {control_count} with sockets"
    return Verdict(case_count == 0, figure, control_count == 0)


if __name__ == "__main__":
    run_measurement(measure)
