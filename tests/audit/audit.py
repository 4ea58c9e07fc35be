#!/usr/bin/python3
"""Checks the promises with code that shares nothing with harness/checker; see docs/promises.md."""

import argparse
import sys
import tempfile
from pathlib import Path

from black_box import run_black_box
from host_monitor import run_monitored_harness
from results import Results
from run_checks import check_directory
from workload_generator import Shape, generate_workload

# These need a run of at least five and ten minutes.
LONG_RUN_CHECKS = {"drift", "flat_usage"}
HISTORY_CHECKS = LONG_RUN_CHECKS | {
    "admission", "alignment", "all_saved", "command_latency", "command_order", "concealment",
    "exactly_once", "failover_gap", "flat_lag", "lag", "mix_complete", "mix_position", "monotonic",
    "saved_durable", "seek_position", "session_survives", "store_isolation", "survivors",
    "node_survives", "take_readable", "timeliness", "valid_run"}
# The generated workload does not fill its cluster.
OPTIONAL_CHECKS = LONG_RUN_CHECKS | {"survivors"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    build_directory = Path(__file__).resolve().parents[2] / "build"
    parser.add_argument("--program-dir", type=Path, default=build_directory / "release/bin",
                        help="has cuckoo, cuckoo-harness and cuckoo-fault-node")
    parser.add_argument("--output-dir", type=Path, default=build_directory / "audit",
                        help="gets a new subdirectory for each run")
    parser.add_argument("--seed", type=int, default=1, help="of the workload and the voices")
    parser.add_argument("--duration-s", type=int, default=140, help="of the load")
    parser.add_argument("--room-count", type=int, default=16, help="rooms that last the whole run")
    parser.add_argument("--fault-interval-s", type=float, default=7, help="between faults")
    parser.add_argument("--check", type=Path, metavar="DIR",
                        help="only check this output directory of `cuckoo-harness run`")
    return parser.parse_args()


def run_audit(arguments: argparse.Namespace) -> Results:
    harness_program = arguments.program_dir.resolve() / "cuckoo-harness"
    if arguments.check:
        return check_directory(harness_program, arguments.check)
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix="run-", dir=arguments.output_dir.resolve()))
    print(f"Writing to {directory}", flush=True)
    workload_path = directory / "workload.toml"
    workload_path.write_text(generate_workload(arguments.seed, Shape(
        arguments.duration_s, arguments.room_count, arguments.fault_interval_s)))
    run_monitored_harness([str(harness_program), "run", str(workload_path),
                           "--output-dir", str(directory)], directory)
    results = check_directory(harness_program, directory)
    (directory / "black-box").mkdir()
    results.merge_from(run_black_box(harness_program.with_name("cuckoo"), directory / "black-box",
                                     arguments.seed), "black box")
    return results


def main() -> int:
    arguments = parse_arguments()
    results = run_audit(arguments)
    print(results.format_report())
    unexercised_checks = HISTORY_CHECKS - set(results.case_counts) | results.unexercised_checks
    print(f"\nNot exercised: {', '.join(sorted(unexercised_checks)) or 'none'}")
    print(f"Violated: {', '.join(sorted(results.violation_counts)) or 'none'}")
    exit_status = results.get_exit_status()
    if exit_status == 0 and unexercised_checks - OPTIONAL_CHECKS and not arguments.check:
        exit_status = 1
    print({0: "Passed", 1: "Failed", 3: "Invalid"}[exit_status])
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
