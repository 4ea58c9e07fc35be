"""Lookup tables over one room's history."""

import bisect
from collections import defaultdict

from history import FRAME_MS, Room, Run, Segment, Stamp
from host_stalls import CpuStalls
from results import IntervalSet

CLOCK_SAMPLE_RADIUS = 3
MAX_DRIFT = 200e-6


def limit_drift(samples: list[tuple[float, float]]) -> None:
    """Keeps a mixer that sends late for some seconds from passing for a step of its clock."""
    for _ in range(2):
        for index in range(1, len(samples)):
            (previous_time, previous_offset), (time, offset) = samples[index - 1:index + 1]
            limit = previous_offset + MAX_DRIFT * abs(time - previous_time)
            samples[index] = time, min(offset, limit)
        samples.reverse()


class RoomIndex:
    def __init__(self, run: Run, room: Room) -> None:
        self.run = run
        self.room = room
        self.mixer_nodes: dict[int, str] = dict(room.header["mixer_nodes"])
        ports = dict(room.header["mixer_ports"])
        self.cpu_stalls = {
            mixer_id: CpuStalls(probe, run.header["duration"])
            for mixer_id, node in self.mixer_nodes.items() for probe in run.cpu_probes
            if (probe.header["node_id"], probe.header["media_port"]) == (node, ports[mixer_id])}
        self.outages = {client: IntervalSet(client.list_outages()) for client in room.clients}
        self.captures = {client: {capture.tick: capture for capture in client.captures}
                         for client in room.clients}
        self.playouts = {client: {playout.tick: playout for playout in client.playouts}
                         for client in room.clients}
        # Each segment as the first client to learn of it recorded it.
        self.segments: dict[int, Segment] = {}
        for segment in sorted(segment for client in room.clients for segment in client.segments):
            self.segments.setdefault(segment.first_stamp.segment, segment)
        self.timeline = [self.segments[sequence] for sequence in sorted(self.segments)]
        self.start_ticks = [segment.start_tick for segment in self.timeline]
        # (room time, true time minus room time) by mixer id; id 0 has those of all mixers.
        self.clock_offsets: dict[int, list[tuple[float, float]]] = defaultdict(list)
        for sample in sorted(room.clock_samples, key=lambda sample: int(sample["room_time_ns"])):
            room_time = sample["room_time_ns"] / 1e6
            offset = sample["departure_time"] - room_time
            for mixer_id in (0, sample["mixer_id"]):
                self.clock_offsets[mixer_id].append((room_time, offset))
        for samples in self.clock_offsets.values():
            limit_drift(samples)
        self.tick_times: dict[tuple[int, int], float] = {}

    def get_stamp(self, tick: int) -> Stamp:
        return self.timeline[bisect.bisect_right(self.start_ticks, tick) - 1].get_stamp(tick)

    def get_tick_time(self, tick: int, mixer_id: int = 0) -> float:
        """Returns the true time at which `tick` starts on that mixer's room clock."""
        if (tick, mixer_id) not in self.tick_times:
            samples = self.clock_offsets[mixer_id] or self.clock_offsets[0]
            index = bisect.bisect_left(samples, (tick * FRAME_MS,))
            nearest = samples[max(index - CLOCK_SAMPLE_RADIUS, 0):index + CLOCK_SAMPLE_RADIUS]
            self.tick_times[tick, mixer_id] = tick * FRAME_MS + min(pair[1] for pair in nearest)
        return self.tick_times[tick, mixer_id]

    def find_total_outages(self) -> IntervalSet:
        """Returns the faults that hit all mixers at once and so may get a higher gap limit."""
        node_intervals = [set(self.run.list_fault_intervals(node))
                          for node in self.mixer_nodes.values()]
        return IntervalSet(set.intersection(*node_intervals) if node_intervals else ())
