"""Under `packet_io = "xdp"`, a stall of one mix thread's core must not affect another's mixes.

Trigger: `cuckoo-harness run` with one mixer of two pinned mix threads, AF_XDP and 600 singers. The
core of thread 0 is taken away for 35 ms twice a second, as steal time does.
Right result: `mix_complete` has no violation. The stalled thread's mixes are late but complete, and
the other thread is not affected.
Control: the same stalls with `packet_io = "socket"`.
With SHOW_CAUSE set, a third run replaces the root qdisc of the harness's hub end by `mq`, which has
one queue per thread. It is reported and not judged.
Needs root outside a PID namespace, and 4 CPUs.
"""

import json
import os
import subprocess
import time

from harness_run import HarnessRun, stall_core
from measurement import Verdict, run_measurement

WORKLOAD = """
name = "one-stalled-core"
seed = 1
duration_s = 11
[cluster]
mixers = 1
mixer_cores = 2
coordinators = 1
packet_io = "{packet_io}"
[links.wired]
delay_ms = 10
jitter_ms = 1
[[rooms]]
count = 150
links = {{ wired = 1.0 }}
audio_fraction = 0.001
"""


def install_queue_per_thread(run):
    prefix = ["nsenter", "-t", str(run.process.pid), "-n"]
    for link in json.loads(subprocess.check_output([*prefix, "ip", "-j", "link"])):
        if link["ifname"].startswith("hub"):
            command = ["tc", "qdisc", "replace", "dev", link["ifname"], "root", "mq"]
            subprocess.run([*prefix, *command], check=True)


def count_violations(prefix, packet_io, has_queue_per_thread=False):
    with HarnessRun(prefix, WORKLOAD.format(packet_io=packet_io)) as run:
        if has_queue_per_thread:
            install_queue_per_thread(run)
        time.sleep(4)
        stall_core(run.get_mix_thread_core(0), [(0.035, 0.5)], 6)
        check = run.wait_for_report()["checks"]["mix_complete"]
    print(f"{packet_io}, mq={has_queue_per_thread}: {check['violations']} of {check['cases']}")
    print(*check["examples"][:1])
    if check["cases"] == 0:
        raise RuntimeError("mix_complete has no cases")
    return check["violations"]


def measure(prefix):
    control_count = count_violations(prefix, "socket")
    case_count = count_violations(prefix, "xdp")
    if os.environ.get("SHOW_CAUSE"):
        count_violations(prefix, "xdp", has_queue_per_thread=True)
    figure = f"mix_complete violations: {case_count} with AF_XDP, {control_count} with sockets"
    return Verdict(case_count == 0, figure, control_count == 0)


if __name__ == "__main__":
    run_measurement(measure)
