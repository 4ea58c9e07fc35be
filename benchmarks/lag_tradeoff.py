#!/usr/bin/env python3
"""Prints lag against concealment for each deadline rule, preset, lead and loss repair, as CSV.

Simulates workloads/reference.toml without its fault, on three small mixers: on its own links, and
then with every member on each given trace. Run it from the repository root after scripts/build.
"""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def set_in_rooms(*assignments: str) -> list[str]:
    return [f"rooms[{index}].{assignment}" for index in (0, 1) for assignment in assignments]


COMMON_OVERRIDES = ["faults=[]", "cluster.mixers=3", "cluster.thread_seat_limit=80"]
COMMON_OVERRIDES += set_in_rooms("audio_fraction=0")
RULE_VARIANTS = {
    **{name: set_in_rooms(f"preset={name}") for name in ("low_latency", "balanced", "smooth")},
    **{
        f"fixed_{margin}": ["cluster.delay_rule=fixed", f"cluster.fixed_margin_ms={margin}"]
        for margin in (5, 10, 15, 20, 30, 40, 60, 120)
    },
}
LINK_VARIANTS = {
    "no_lead": set_in_rooms("lead=false"),
    **{f"cost_{cost}": [f"cluster.late_frame_cost_ms={cost}"] for cost in (6, 8, 20)},
    **{
        f"{up}_{down}": set_in_rooms(f"uplink_repair={up}", f"downlink_repair={down}")
        for repair in ("none", "repeat")
        for up, down in ((repair, "none"), ("none", repair), (repair, repair))
    },
}


def simulate_variant(overrides: list[str], seed: int) -> str:
    with tempfile.TemporaryDirectory() as directory:
        command = ["build/release/bin/cuckoo-harness", "run", "workloads/reference.toml"]
        command += ["--simulate", "--seed", str(seed), "--output-dir", directory]
        command += [f"--set={override}" for override in COMMON_OVERRIDES + overrides]
        # Exit status 1 only means that the variant misses a limit of the workload.
        outcome = subprocess.run(command, capture_output=True, text=True)
        if outcome.returncode not in (0, 1):
            raise RuntimeError(f"{command} exited with {outcome.returncode}: {outcome.stderr}")
        report = json.loads(Path(directory, "report.json").read_text())
    return (
        "{mix_lag_ms[p50]:.1f},{mix_lag_ms[p99]:.1f},{concealed_percent:.2f},"
        "{uplink_kbit_s_per_member:.0f},{downlink_kbit_s_per_member:.0f}"
    ).format(**report)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("traces", nargs="*", type=Path, help="one-way delay in ms per 20 ms")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--jobs", type=int, default=8)
    arguments = parser.parse_args()

    variants = RULE_VARIANTS | LINK_VARIANTS
    runs = {f"reference,{name}": overrides for name, overrides in variants.items()}
    for trace in arguments.traces:
        link = [f"links.traced={{delay_ms=10,trace={json.dumps(str(trace.resolve()))}}}"]
        link += set_in_rooms("links={traced=1.0}")
        for name, overrides in RULE_VARIANTS.items():
            runs[f"{trace.stem},{name}"] = link + overrides

    print("links,variant,lag_p50_ms,lag_p99_ms,concealed_percent,uplink_kbit_s,downlink_kbit_s")
    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = pool.map(lambda run: simulate_variant(run, arguments.seed), runs.values())
        for label, result in zip(runs, results):
            print(f"{label},{result}", flush=True)


if __name__ == "__main__":
    main()
