#!/usr/bin/python3
"""Checks a record of record_archive_history.py, and prints a verdict for each promise.

The exit status is 1 after a violation, or if a check has no case. With --mutate, each check must
also find a fault that is planted in a copy of the record.
"""

import argparse
import collections
import json
import multiprocessing
import sys
from pathlib import Path

from archive_checks import CHECKS
from archive_history import History
from archive_mutations import MUTATIONS

MAX_PRINTED_VIOLATIONS = 3


def list_violations(name, history):
    """Returns the number of cases, and the evidence of those that fail."""
    cases = list(CHECKS[name](history))
    return len(cases), [evidence for is_correct, evidence in cases if not is_correct]


def is_mutation_found(name, history, violation_count):
    """A forked process mutates its own copy of history."""
    def check_mutated_history():
        MUTATIONS[name](history)
        sys.exit(len(list_violations(name, history)[1]) <= violation_count)

    process = multiprocessing.get_context("fork").Process(target=check_mutated_history)
    process.start()
    process.join()
    return process.exitcode == 0


def print_summary(history):
    status_counts = collections.Counter(call.status for call in history.calls)
    fault_counts = collections.Counter(
        f"{fault.fault} {fault.target.split('-')[0]}" for fault in history.records["fault"])
    (end,) = history.records["end"]
    print(f"{len(history.take_calls)} takes, {len(history.calls)} requests, by status:",
          dict(sorted(status_counts.items())))
    print(f"{fault_counts.total()} faults:", dict(sorted(fault_counts.items())))
    print("archive verify:", *" ".join(end.output.splitlines()[-7:]).split())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--mutate", action="store_true")
    arguments = parser.parse_args()
    with open(arguments.directory / "history.jsonl") as file:
        history = History(map(json.loads, file))
    print_summary(history)
    has_failed = False
    for name in CHECKS:
        case_count, violations = list_violations(name, history)
        is_passed = case_count > 0 and not violations
        summary = f"{name}: {case_count} cases, {len(violations)} violations"
        if arguments.mutate:
            is_found = is_mutation_found(name, history, len(violations))
            is_passed &= is_found
            summary += f"; the planted fault is {'found' if is_found else 'NOT FOUND'}"
        print("PASS" if is_passed else "FAIL", summary, flush=True)
        for evidence in violations[:MAX_PRINTED_VIOLATIONS]:
            print(f"  {evidence}"[:2000])
        has_failed |= not is_passed
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
