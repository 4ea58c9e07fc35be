"""The rule by which a stall of the host makes a late mix invalid instead of failed."""

import math

from history import CpuProbe, parse_interval
from results import IntervalSet

MAX_MIX_LATENESS_MS = 5
WINDOW_MS = 10_000
STEAL_COUNTER_TICK_MS = 10


class CpuStalls:
    """The confirmed stalls of one mix thread's CPU."""

    def __init__(self, probe: CpuProbe, duration_ms: float) -> None:
        stalls = IntervalSet(map(parse_interval, probe.stalls))
        is_confirmed = (probe.header["priority"] > probe.header["mixer_priority"]
                        and probe.header["steal_time"] + STEAL_COUNTER_TICK_MS
                        >= stalls.measure_overlap(-math.inf, math.inf))
        self.stalls = stalls if is_confirmed else IntervalSet()
        self.duration_ms = duration_ms

    def covers_mix(self, due_time: float, departure_time: float) -> bool:
        start = due_time // WINDOW_MS * WINDOW_MS
        end = min(start + WINDOW_MS, self.duration_ms)
        stall_ms = self.stalls.measure_overlap(due_time, departure_time)
        return (departure_time - due_time - stall_ms <= MAX_MIX_LATENESS_MS
                and self.stalls.measure_overlap(start, end) <= 0.01 * (end - start))
