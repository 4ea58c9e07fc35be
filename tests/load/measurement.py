"""The command line of the measure_*.py programs, which compare a run with a control run."""

import argparse
import signal
import sys
from pathlib import Path
from typing import NamedTuple


class Verdict(NamedTuple):
    is_correct: bool
    figure: str
    is_control_correct: bool


def run_measurement(measure):
    """Calls measure(prefix), prints the Verdict that it returns, and exits with 0 for a pass."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("prefix", type=Path, help="install prefix of the build to measure")
    prefix = parser.parse_args().prefix.resolve()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    sys.stdout.reconfigure(line_buffering=True)
    verdict = measure(prefix)
    label = "PASS" if verdict.is_correct else "FAIL"
    print(f"{label if verdict.is_control_correct else 'CONTROL FAILED'}: {verdict.figure}")
    sys.exit(not (verdict.is_correct and verdict.is_control_correct))
