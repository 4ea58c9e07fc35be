"""Checks a whole run: each room, then the promises that pool the rooms."""

import functools
import gc
import json
import math
import multiprocessing
import os
import statistics
from collections import defaultdict
from pathlib import Path

from command_checks import COMMAND_CHECKS
from history import Record, Room, Run, parse_interval, read_history, split_history
from live_checks import LIVE_CHECKS
from results import IntervalSet, Results, get_percentile
from room_index import RoomIndex
from take_checks import TAKE_CHECKS

ADMISSION_RECOVERY_MS = 5000
# Caches and allocators take a few minutes to reach their steady size.
MIN_FLAT_USAGE_LIFETIME_S = 600
MAX_USAGE_GROWTH = 1.2
MAX_LATE_FRAME_PERCENT = 0.1
DATA_LOSS_ACTIONS = {"wipe", "restore_old_disk", "flip_bits", "truncate_file"}


def check_rooms(run: Run) -> Results:
    results = Results()
    for room in run.rooms:
        index = RoomIndex(run, room)
        for check in LIVE_CHECKS + COMMAND_CHECKS + TAKE_CHECKS:
            check(index, results)
    return results


def check_admission(run: Run, results: Results) -> None:
    faults = IntervalSet(run.list_fault_intervals("", ADMISSION_RECOVERY_MS))
    headers = [room.header for room in run.rooms]
    for header in headers:
        start, end = parse_interval(header["admission"])
        results.add_figure("admission_latency_ms", end - start)
        results.add_case("admission", end - start <= 1000, "slow answer:", header["admission"])
        if header["admission"]["error_code"] == 0 or faults.overlaps(start, end):
            continue
        seat_count = header["seat_count"] + sum(
            other["seat_count"] for other in headers if other["admission"]["error_code"] == 0
            and parse_interval(other["admission"]).start <= end
            and (other["close_time"] or math.inf) + ADMISSION_RECOVERY_MS >= start)
        results.add_case("admission", seat_count >= 0.9 * run.header["advertised_seats"],
                         "room", header["room"], "was refused at", seat_count, "seats")


def check_pools(run: Run, results: Results) -> None:
    limits = run.header["expectations"]
    quality = results.qualities["lag"]
    concealed_percent = quality.get_concealed_percent(includes_scripted_loss=True)
    results.figures["lag_ms"] = quality.lags
    results.add_figure("concealed_percent", concealed_percent, 2)
    results.add_case("lag", concealed_percent <= limits["max_concealed_percent"], concealed_percent)
    for check, figure, limit in (("lag", "lag_ms", limits["max_mix_lag_p99_ms"]),
                                 ("all_saved", "save_latency_without_faults_ms", 1000),
                                 ("command_latency", "command_latency_ms", 1000)):
        value = get_percentile(results.figures[figure], 0.99)
        results.add_case(check, 0 < value <= limit, "the p99 of", figure, "is", value)
    for check, fraction in (("drift", 0.5), ("flat_lag", 0.5), ("survivors", 0.5),
                            ("store_isolation", 0.99)):
        before, after = results.qualities[f"{check} before"], results.qualities[f"{check} after"]
        if before.lags and (after.lags or after.concealed_count):
            rise_ms = get_percentile(after.lags, fraction) - get_percentile(before.lags, fraction)
            rise_points = after.get_concealed_percent() - before.get_concealed_percent()
            results.add_figure(f"{check}_rise_ms", rise_ms)
            results.add_figure(f"{check}_rise_points", rise_points, 2)
            results.add_case(check, rise_ms <= 10 and rise_points <= 0.2,
                             f"lag rose {rise_ms} ms and concealment {rise_points:.2f} points")
    for sample in run.mixer_memory:
        results.add_case("store_isolation", sample["used_bytes"] <= sample["cap_bytes"], sample)
    for window, outcomes in results.mix_outcomes.items():
        allowed_count = 0.001 * outcomes.total()
        holds = outcomes["late"] + outcomes["stalled"] <= allowed_count
        results.add_case("timeliness", holds, window, outcomes)
        results.stalled_window_count += not holds and outcomes["late"] <= allowed_count


def check_conditions(run: Run, results: Results) -> None:
    """`saved_durable` needs a lost store, and `survivors` a mixer fault in a full cluster."""
    if not any(fault["action"] in DATA_LOSS_ACTIONS or fault["action"] == "kill"
               and (fault["interval"]["end"] is None or fault["target"].endswith(":all"))
               for fault in run.faults if fault["node_ids"][0].startswith("store")):
        results.unexercised_checks.add("saved_durable")
    seat_counts = [sum(room.header["seat_count"] for room in run.rooms if room.header["room_id"]
                       and parse_interval(room.header["admission"]).end <= start
                       < (room.header["close_time"] or math.inf))
                   for start, _ in run.list_fault_intervals("mixer")]
    if max(seat_counts, default=0) < 0.9 * run.header["advertised_seats"]:
        results.unexercised_checks.add("survivors")


def check_validity(run: Run, results: Results) -> None:
    schedule_accuracy = run.header["schedule_accuracy"]
    late_percent = 100 * schedule_accuracy["late_frame_count"] / schedule_accuracy["frame_count"]
    results.add_figure("load_sent_late_percent", late_percent, 3)
    results.add_figure("load_max_lateness_ms", schedule_accuracy["max_lateness"])
    results.add_case("valid_run", late_percent <= MAX_LATE_FRAME_PERCENT,
                     f"the load generator sent {late_percent:.2f}% of its frames late")
    for fault in run.faults:
        results.add_case("valid_run", fault["has_fired"], fault)
    results.add_case("valid_run", not run.header["harness_errors"], run.header["harness_errors"])
    results.add_case("node_survives", not run.header["node_crashes"], run.header["node_crashes"])


def check_whole_run(run: Run, results: Results) -> None:
    """`results` holds those of the rooms."""
    for check in (check_admission, check_pools, check_conditions, check_validity):
        check(run, results)


def check_usage(host_records: list[Record], results: Results) -> None:
    """Compares the last quarter of each long-lived process's samples with the second quarter."""
    processes = defaultdict(list)
    for record in host_records:
        if record["type"] == "usage":
            processes[record["node"], record["pid"]].append(record)
    for (node, _), samples in processes.items():
        if samples[-1]["time_s"] - samples[0]["time_s"] < MIN_FLAT_USAGE_LIFETIME_S:
            continue
        quarter = len(samples) // 4
        for key in samples[quarter].keys() & {"memory_kb", "live_heap_mb", "descriptor_count"}:
            early, late = (statistics.median(sample[key] for sample in part)
                           for part in (samples[quarter:2 * quarter], samples[-quarter:]))
            results.add_figure(f"{node.split('-')[0]}_{key}_growth", late / early, 2)
            results.add_case("flat_usage", late <= MAX_USAGE_GROWTH * early,
                             node, key, "grew from", early, "to", late)


def check_history_part(harness_program: Path, content: bytes) -> tuple[Run, Results]:
    run = read_history(harness_program, content)
    results = check_rooms(run)
    run.rooms = [Room(room.header) for room in run.rooms]
    return run, results


def check_directory(harness_program: Path, directory: Path) -> Results:
    """`directory` is the output directory of a run. Its host.jsonl is optional."""
    host_path = directory / "host.jsonl"
    host_lines = host_path.read_text().splitlines() if host_path.exists() else []
    host_records = [json.loads(line) for line in host_lines]
    check_part = functools.partial(check_history_part, harness_program)
    results = Results()
    # The rows have no reference cycles, and scanning millions of them would double the run time.
    with multiprocessing.Pool(min(len(os.sched_getaffinity(0)), 8), gc.disable) as pool:
        parts = pool.map(check_part, split_history(directory), chunksize=1)
    for part, part_results in parts:
        results.merge_from(part_results, f"room {part.rooms[0].header['room']}")
    run = parts[0][0]
    run.rooms = [room for part, _ in parts for room in part.rooms]
    check_whole_run(run, results)
    check_usage(host_records, results)
    return results
