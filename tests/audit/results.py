"""Counts cases and violations, and derives the result of a run."""

import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from history import Interval

MAX_EXAMPLE_COUNT = 8
# A violation of any other check fails even an invalid run.
CONDITIONAL_CHECKS = {
    "admission", "all_saved", "command_latency", "concealment", "drift", "failover_gap", "flat_lag",
    "flat_usage", "lag", "mix_complete", "seek_position", "session_survives", "store_isolation",
    "survivors", "take_readable", "timeliness", "valid_run"}


class IntervalSet:
    def __init__(self, intervals: Iterable[Interval] = ()) -> None:
        self.starts: list[float] = []
        self.ends: list[float] = []
        for start, end in sorted(intervals):
            if self.ends and start <= self.ends[-1]:
                self.ends[-1] = max(self.ends[-1], end)
            else:
                self.starts.append(start)
                self.ends.append(end)

    def find_indices(self, start: float, end: float) -> range:
        return range(bisect.bisect_left(self.ends, start), bisect.bisect_right(self.starts, end))

    def overlaps(self, start: float, end: float) -> bool:
        return bool(self.ends and self.find_indices(start, end))

    def measure_overlap(self, start: float, end: float) -> float:
        return sum(min(end, self.ends[index]) - max(start, self.starts[index])
                   for index in self.find_indices(start, end))


def get_percentile(histogram: Counter[float], fraction: float) -> float:
    remaining_count = fraction * histogram.total()
    for value in sorted(histogram):
        remaining_count -= histogram[value]
        if remaining_count <= 0:
            return value
    return 0


@dataclass
class Quality:
    """Describes (member, other singer, voiced frame) triples."""

    lags: Counter[float] = field(default_factory=Counter)
    concealed_count: int = 0
    scripted_loss_count: int = 0  # Concealed because an emulated link dropped or held a packet.

    def merge_from(self, other: "Quality") -> None:
        self.lags.update(other.lags)
        self.concealed_count += other.concealed_count
        self.scripted_loss_count += other.scripted_loss_count

    def get_concealed_percent(self, includes_scripted_loss: bool = False) -> float:
        count = self.concealed_count + includes_scripted_loss * self.scripted_loss_count
        return 100 * count / max(count + self.lags.total(), 1)


@dataclass
class Results:
    case_counts: Counter[str] = field(default_factory=Counter)
    violation_counts: Counter[str] = field(default_factory=Counter)
    # Windows that miss `timeliness` only by mixes that a stall of the host covers.
    stalled_window_count: int = 0
    # Checks that were judged although the run lacks the conditions that their promise names.
    unexercised_checks: set[str] = field(default_factory=set)
    examples: defaultdict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    figures: defaultdict[str, Counter[float]] = field(default_factory=lambda: defaultdict(Counter))
    # Inputs of the checks that pool all rooms.
    qualities: defaultdict[str, Quality] = field(default_factory=lambda: defaultdict(Quality))
    mix_outcomes: defaultdict[tuple[str, int], Counter[str]] = field(
        default_factory=lambda: defaultdict(Counter))

    def add_case(self, check: str, holds: bool, *description: object) -> None:
        self.case_counts[check] += 1
        if holds:
            return
        self.violation_counts[check] += 1
        if len(self.examples[check]) < MAX_EXAMPLE_COUNT:
            self.examples[check].append(" ".join(map(str, description)))

    def get_exit_status(self) -> int:
        """Returns 0 if the run passed, 1 if it failed, and 3 if it is invalid."""
        if self.violation_counts.keys() - CONDITIONAL_CHECKS:
            return 1
        if "valid_run" in self.violation_counts:
            return 3
        if not self.violation_counts:
            return 0
        return 3 if self.violation_counts.total() == self.stalled_window_count else 1

    def add_figure(self, name: str, value: float, digit_count: int = 0) -> None:
        self.figures[name][round(value, digit_count)] += 1

    def merge_from(self, other: "Results", label: str) -> None:
        self.case_counts.update(other.case_counts)
        self.violation_counts.update(other.violation_counts)
        for check, examples in other.examples.items():
            self.examples[check] += [f"{label}: {example}" for example in examples[:2]]
        for name, histogram in other.figures.items():
            self.figures[name].update(histogram)
        for name, quality in other.qualities.items():
            self.qualities[name].merge_from(quality)
        for window, outcomes in other.mix_outcomes.items():
            self.mix_outcomes[window].update(outcomes)

    def format_report(self) -> str:
        lines = [f"{'check':24}{'cases':>10}{'violations':>12}"]
        for check in sorted(self.case_counts):
            lines.append(f"{check:24}{self.case_counts[check]:10}{self.violation_counts[check]:12}")
            lines += [f"    {example}" for example in self.examples[check][:MAX_EXAMPLE_COUNT]]
        lines.append(f"\n{'figure':36}{'count':>10}{'min':>9}{'p50':>9}{'p99':>9}{'max':>9}")
        for name, histogram in sorted(self.figures.items()):
            values = (f"{get_percentile(histogram, fraction):9g}" for fraction in (0, 0.5, 0.99, 1))
            lines.append(f"{name:36}{histogram.total():10}{''.join(values)}")
        return "\n".join(lines)
