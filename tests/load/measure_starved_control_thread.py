"""The latency of commands while the mixers' control threads get almost no CPU.

Trigger: `cuckoo-harness run` fills three pinned one-thread mixers. From 11 s on, nearly all the
time that a mix thread leaves on its core is stolen, in slices of about 1 ms. At 14 s the workload
ends, so all rooms stop together. Right result: `command_order` has no violation ("a stall excuses
no command latency").
Control: the same run without stolen time.
The last line also says whether any violation concerns order or outcome instead of latency.
Needs root and 6 CPUs.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness_run import HarnessRun, stall_core
from measurement import Verdict, run_measurement

SPARE_SHARE = 0.02
PERIOD_S = 0.002
WORKLOAD = """
name = "stolen-cpu"
seed = 1
duration_s = 14
[cluster]
mixers = 3
[links.wired]
delay_ms = 10
jitter_ms = 1
[[rooms]]
capacity_fraction = 0.95
singers = { 2 = 0.30, 3 = 0.24, 4 = 0.18, 5 = 0.11, 6 = 0.08, 7 = 0.04, 8 = 0.05 }
links = { wired = 1.0 }
audio_fraction = 0.001
start_s = [0, 5]
"""


def read_mix_thread_cpu_s(mixer):
    for task in Path(f"/proc/{mixer.pid}/task").iterdir():
        if (task / "comm").read_text() == "mix-0\n":
            return int((task / "schedstat").read_text().split()[0]) / 1e9
    raise RuntimeError("the mixer has no thread mix-0")


def steal_spare_cpu(mixer):
    start_cpu_s = read_mix_thread_cpu_s(mixer)
    time.sleep(2)
    mix_share = (read_mix_thread_cpu_s(mixer) - start_cpu_s) / 2
    stolen_share = max(0.05, 1 - mix_share - SPARE_SHARE)
    print(f"  mix thread: {mix_share:.0%} of its core; stolen: {stolen_share:.0%}")
    (core,) = os.sched_getaffinity(mixer.pid)
    stall_core(core, [(PERIOD_S * stolen_share, PERIOD_S * (1 - stolen_share))], 9)


def run_workload(prefix, has_stolen_cpu):
    with HarnessRun(prefix, WORKLOAD) as run:
        if has_stolen_cpu:
            time.sleep(9)
            mixers = run.list_mixers()
            with ThreadPoolExecutor(len(mixers)) as executor:
                list(executor.map(steal_spare_cpu, mixers))
        report = run.wait_for_report()
    failed_checks = {
        name: c["violations"] for name, c in report["checks"].items() if c["violations"]
    }
    print(f"stolen={has_stolen_cpu}: violations {failed_checks}")
    print(f"  commands {report['command_latency_ms']}, saves {report['save_latency_ms']}")
    print(*(f"  {text}" for text in report["checks"]["command_order"]["examples"][:3]), sep="\n")
    return report


def measure(prefix):
    control, case = run_workload(prefix, False), run_workload(prefix, True)
    check = case["checks"]["command_order"]
    is_only_late = all("latency" in text or "timed out" in text for text in check["examples"])
    figure = (
        f"command p99 {case['command_latency_ms']['p99']:.0f} ms against "
        f"{control['command_latency_ms']['p99']:.0f} ms in the control (limit 1,000); "
        f"{check['violations']} violations, all listed ones of latency: {is_only_late}"
    )
    return Verdict(
        check["violations"] == 0, figure, control["checks"]["command_order"]["violations"] == 0
    )


if __name__ == "__main__":
    run_measurement(measure)
