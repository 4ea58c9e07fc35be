"""Generates a workload with random faults from a seed."""

import json
import random
from dataclasses import dataclass
from typing import Any

Table = dict[str, Any]

NODE_COUNTS = {"mixer": 4, "store": 4, "coordinator": 3}
FIRST_FAULT_S = 12

LINKS = {
    "fiber": {"delay_ms": 7, "jitter_ms": 1},
    "wifi": {"delay_ms": 21, "jitter_ms": 4, "jitter_distribution": "pareto",
             "loss_percent": 0.4, "loss_burst_frames": 2, "duplicate_percent": 0.5},
    "mobile": {"delay_ms": 38, "uplink_extra_delay_ms": 12, "jitter_ms": 6,
               "loss_percent": 0.5, "reorder_percent": 0.4},
}

# (role, action, further keys). The role alone means a random node of that role.
FAULT_KINDS: list[tuple[str, str, Table]] = [
    ("mixer", "kill", {}),
    ("mixer:busiest", "pause", {}),
    ("mixer:busiest", "partition", {}),
    ("mixer:busiest", "partition", {"from": ["clients"], "one_way": True}),
    ("mixer", "partition", {"from": ["stores"]}),
    ("mixer", "hang_thread", {}),
    ("mixer:busiest", "slow_cpu", {"cpu_load": 1.1}),
    ("mixer", "slow_cpu", {"cpu_load": 5}),
    ("mixer", "drain", {}),
    ("store", "kill", {}),
    ("store", "wipe", {}),
    ("store", "flip_bits", {}),
    ("store", "partition", {}),
    ("store", "full_disk", {}),
    ("store:all", "slow_disk", {"fsync_delay_ms": 900}),
    ("coordinator", "kill", {}),
    ("coordinator:leader", "pause", {}),
    ("coordinator:all", "slow_disk", {"fsync_delay_ms": 350}),
]
RESTARTING_ACTIONS = {"kill", "drain", "wipe", "flip_bits"}


@dataclass(frozen=True)
class Shape:
    duration_s: int
    room_count: int
    fault_interval_s: float


def format_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_value(value[key])}" for key in value) + " }"
    if isinstance(value, list):
        separator = ",\n  " if value and isinstance(value[0], dict) else ", "
        return "[" + separator.join(map(format_value, value)) + "]"
    return json.dumps(value)


def generate_faults(generator: random.Random, shape: Shape) -> list[Table]:
    """Faults do not overlap. Node 0 of each role never restarts, so its leaks accumulate."""
    faults: list[Table] = []
    kinds: list[tuple[str, str, Table]] = []
    start_s = float(FIRST_FAULT_S)
    while start_s < shape.duration_s - 5:
        kinds = kinds or generator.sample(FAULT_KINDS, len(FAULT_KINDS))
        target, action, options = kinds.pop()
        if target in NODE_COUNTS:
            first_index = int(action in RESTARTING_ACTIONS)
            target += f":{generator.randrange(first_index, NODE_COUNTS[target])}"
        duration_s = round(shape.fault_interval_s * generator.uniform(0.15, 0.6), 2)
        faults.append({"at_s": round(start_s + generator.random(), 3), "action": action,
                       "target": target, "duration_s": duration_s, **options})
        start_s += shape.fault_interval_s
    return faults


def generate_client_events(generator: random.Random, shape: Shape) -> list[Table]:
    actions = ["outage", "crash", "rebind", "suspend"]
    return [{"at_s": round(start_s + 5 * generator.random(), 3), "rooms": "unstable",
             "action": actions[index % len(actions)], "fraction": 0.3,
             "duration_s": round(generator.uniform(0.5, 6), 2)}
            for index, start_s in enumerate(range(8, shape.duration_s - 12, 13))]


def generate_rooms(shape: Shape) -> list[Table]:
    common = {"singers": {2: 0.35, 3: 0.25, 4: 0.2, 6: 0.1, 8: 0.1}, "skew_ppm": [-100, 100],
              "links": {"fiber": 0.3, "wifi": 0.45, "mobile": 0.25}, "start_s": [0, 4],
              "songs": 10_000, "song_s": [15, 50], "audio_fraction": 0}
    minor_count = max(shape.room_count // 8, 1)
    groups: list[Table] = [
        {"name": "long", "count": shape.room_count // 2, "song_s": [240, 280]},
        {"name": "busy", "count": minor_count,
         "commands_per_minute": {"pause": 5, "seek": 20, "join": 3, "leave": 3}},
        {"name": "unstable", "count": 2 * minor_count, "commands_per_minute": {"seek": 3}},
        {"name": "audio", "count": min(minor_count, 2), "singers": {3: 1}, "listeners": 1,
         "audio_fraction": 1, "commands_per_minute": {"pause": 1, "seek": 3}},
        # Rooms open and close throughout the run, also during faults.
        {"name": "short", "count": shape.duration_s // 4, "songs": 1, "song_s": [4, 12],
         "start_s": [0, shape.duration_s - 8]},
    ]
    return [common | group for group in groups]


def generate_workload(seed: int, shape: Shape) -> str:
    """Returns the text of a workload file."""
    generator = random.Random(seed)
    cluster = {f"{role}s": count for role, count in NODE_COUNTS.items()}
    workload = {
        "name": "audit", "seed": seed, "duration_s": shape.duration_s, "playback_fraction": 0.05,
        "cluster": cluster | {"thread_seat_limit": 40 + 2 * shape.room_count},
        "links": LINKS, "rooms": generate_rooms(shape),
        "faults": generate_faults(generator, shape),
        "client_events": generate_client_events(generator, shape),
    }
    return "".join(f"{key} = {format_value(value)}\n" for key, value in workload.items())
