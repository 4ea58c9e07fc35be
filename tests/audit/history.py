"""Reads the output of `cuckoo-harness dump`. Times are milliseconds on the true clock."""

import json
import math
import struct
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

Record = dict[str, Any]

FRAME_MS = 20
DELIVERY_NORMAL, DELIVERY_HELD, DELIVERY_DROPPED = range(3)
END_CRASHED, END_FAILED = 2, 3
CLIENT_OUTAGE = 0
COMMAND_PLAY, COMMAND_PAUSE, COMMAND_SEEK, COMMAND_STOP = 1, 2, 3, 4
ERROR_CONFLICT, ERROR_RATE_LIMITED, ERROR_UNKNOWN_OUTCOME = 5, 6, 9
# docs/protocol.md: a client that was offline rejoins with a backoff of up to about 2 s.
REJOIN_MS = 3000


class Interval(NamedTuple):
    start: float
    end: float

    def overlaps(self, start: float, end: float) -> bool:
        return self.start <= end and start <= self.end


class Stamp(NamedTuple):
    take: int
    segment: int
    frame: int


class Capture(NamedTuple):
    tick: int
    stamp: Stamp
    time: float
    payload_hash: int
    is_voiced: bool
    seat_index: int


class Uplink(NamedTuple):
    tick: int
    mixer_id: int
    arrival_time: float
    delivery: int
    is_alarmed: bool


class Mix(NamedTuple):
    tick: int
    stamp: Stamp
    mixer_id: int
    departure_time: float
    deadline: float
    next_deadline: float
    mixed_seats: int
    concealed_seats: int
    is_repair: bool
    is_backup: bool
    delivery: int
    packet_id: int


class Playout(NamedTuple):
    tick: int
    stamp: Stamp
    time: float
    mixed_seats: int
    is_concealed: bool


class Save(NamedTuple):
    stamp: Stamp
    time: float
    is_abandoned: bool


class Marker(NamedTuple):
    tick: int
    seat_index: int
    is_found: bool
    offset: float


class Event(NamedTuple):
    time: float
    sequence: int
    is_snapshot: bool
    command_id: int
    command_kind: int
    event_hash: int


class Segment(NamedTuple):
    time: float
    is_from_snapshot: bool
    start_tick: int
    first_stamp: Stamp
    left_frame_index: int

    def get_stamp(self, tick: int) -> Stamp:
        take, segment, frame = self.first_stamp
        return Stamp(take, segment, frame + tick - self.start_tick)


class Join(NamedTuple):
    time: float
    member_id: int


class TakeFrame(NamedTuple):
    member_id: int
    stamp: Stamp
    payload_hash: int


class Hole(NamedTuple):
    member_id: int
    segment: int
    first_frame_index: int
    frame_count: int


ROW_TYPES: dict[str, Any] = {
    "captures": Capture, "uplinks": Uplink, "mixes": Mix, "playouts": Playout, "saves": Save,
    "speaker_markers": Marker, "events": Event, "segments": Segment, "joins": Join,
    "frames": TakeFrame, "holes": Hole,
}


def parse_interval(record: Record) -> Interval:
    interval = record.get("interval", record)
    return Interval(interval["start"], math.inf if interval["end"] is None else interval["end"])


@dataclass(eq=False)
class Client:
    header: Record
    joins: list[Join] = field(default_factory=list)
    reconnects: list[Record] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)
    segments: list[Segment] = field(default_factory=list)
    declarations: list[Record] = field(default_factory=list)
    client_events: list[Record] = field(default_factory=list)
    captures: list[Capture] = field(default_factory=list)
    uplinks: list[Uplink] = field(default_factory=list)
    mixes: list[Mix] = field(default_factory=list)
    playouts: list[Playout] = field(default_factory=list)
    saves: list[Save] = field(default_factory=list)
    speaker_markers: list[Marker] = field(default_factory=list)

    def __repr__(self) -> str:
        return str(self.header["client"])

    def get_end_time(self) -> float:
        return float(self.header["end_time"] or math.inf)

    def list_outages(self) -> list[Interval]:
        """Includes packets in flight at the start, and the rejoin at the end."""
        outages = [parse_interval(event) for event in self.client_events
                   if event["kind"] == CLIENT_OUTAGE]
        return [Interval(start - 500, end + REJOIN_MS) for start, end in outages]


@dataclass
class Take:
    header: Record
    frames: list[TakeFrame] = field(default_factory=list)
    holes: list[Hole] = field(default_factory=list)
    newest_revisions: list[Record] = field(default_factory=list)
    older_revisions: list["Take"] = field(default_factory=list)


@dataclass
class Room:
    header: Record
    placements: list[Record] = field(default_factory=list)
    commands: list[Record] = field(default_factory=list)
    clock_samples: list[Record] = field(default_factory=list)
    clients: list[Client] = field(default_factory=list)
    takes: list[Take] = field(default_factory=list)


@dataclass
class CpuProbe:
    header: Record
    stalls: list[Record] = field(default_factory=list)


@dataclass
class Run:
    header: Record
    faults: list[Record] = field(default_factory=list)
    leaderless_intervals: list[Record] = field(default_factory=list)
    cpu_probes: list[CpuProbe] = field(default_factory=list)
    mixer_memory: list[Record] = field(default_factory=list)
    rooms: list[Room] = field(default_factory=list)

    def list_fault_intervals(self, node_prefix: str, recovery_ms: float = 0) -> list[Interval]:
        """`node_prefix` is a node id, a role name, or empty for all nodes."""
        intervals = [parse_interval(fault) for fault in self.faults
                     if any(node_prefix in ("", node, node.split("-")[0])
                            for node in fault["node_ids"])]
        return [Interval(start, end + recovery_ms) for start, end in intervals]

    def list_node_faults(self, node: str) -> list[Record]:
        return [fault for fault in self.faults if node in fault["node_ids"]]


def convert_row(record: Record) -> Any:
    row_type = ROW_TYPES.get(record["type"])
    if row_type is None:
        return record
    for key in ("stamp", "first_stamp"):
        if key in record:
            record[key] = Stamp(*record[key])
    return row_type._make(map(record.__getitem__, row_type._fields))


def parse_dump(records: Iterator[Record]) -> Run:
    run = Run(next(records))
    owner: object = run
    for record in records:
        if record["type"] == "room":
            run.rooms.append(owner := Room(record))
        elif record["type"] == "clients":
            run.rooms[-1].clients.append(owner := Client(record))
        elif record["type"] == "takes":
            run.rooms[-1].takes.append(owner := Take(record))
        elif record["type"] == "older_revisions":
            run.rooms[-1].takes[-1].older_revisions.append(owner := Take({"content": record}))
        elif record["type"] == "cpu_probes":
            run.cpu_probes.append(CpuProbe(record))
        elif record["type"] == "stalls":
            run.cpu_probes[-1].stalls.append(record)
        else:
            getattr(owner, record["type"]).append(convert_row(record))
    return run


def split_history(directory: Path) -> list[bytes]:
    """Returns one history file per room, so that rooms can be dumped in parallel."""
    with (directory / "history.bin").open("rb") as file:
        version_line = file.readline()
        blocks = []
        for _ in range(*struct.unpack("<I", file.read(4))):
            block_header = file.read(8)
            blocks.append(block_header + file.read(struct.unpack("<II", block_header)[0]))
    return [version_line + struct.pack("<I", 2) + blocks[0] + block for block in blocks[1:]]


def read_history(harness_program: Path, content: bytes) -> Run:
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "history.bin").write_bytes(content)
        with subprocess.Popen([harness_program, "dump", directory, "--jobs", "1"],
                              stdout=subprocess.PIPE, text=True) as dump:
            run = parse_dump(map(json.loads, dump.stdout or ()))
    if dump.returncode != 0:
        raise subprocess.CalledProcessError(dump.returncode, dump.args)
    return run
