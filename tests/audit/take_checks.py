"""Checks of one room's finished takes against what its singers captured."""

import itertools
import math
from collections import Counter

from history import END_CRASHED, Capture, Client, Stamp, TakeFrame
from results import IntervalSet, Results
from room_index import RoomIndex

MAX_FINISH_LATENCY_MS = 30_000
MAX_REVISION_LATENCY_MS = 30_000
MAX_LOSS_AT_KILL_MS = 1000
FAULT_RECOVERY_MS = 3000


def get_member_ids(client: Client) -> set[int]:
    return {join.member_id for join in client.joins}


def is_gone(index: RoomIndex, client: Client) -> bool:
    """Whether the member's last run of the app was killed for good, or is offline for good."""
    last_run = [other for other in index.room.clients if repr(other) == repr(client)][-1]
    if last_run.header["end_reason"] == END_CRASHED:
        return last_run.header["relaunch_time"] is None
    return any(outage.end == math.inf for outage in last_run.list_outages())


def is_lost_to_kill(client: Client, capture: Capture) -> bool:
    return bool(client.header["end_reason"] == END_CRASHED
                and capture.time + MAX_LOSS_AT_KILL_MS > client.get_end_time())


def check_saves(index: RoomIndex, results: Results) -> None:
    stored_frames = {frame for take in index.room.takes for frame in take.frames}
    read_numbers = {take.header["number"] for take in index.room.takes
                    if take.header["read_hashes"]}
    faults = index.run.list_fault_intervals("", FAULT_RECOVERY_MS)
    for client in index.room.clients:
        member_ids = get_member_ids(client)
        save_times = {save.stamp: save.time for save in client.saves if not save.is_abandoned}
        disruptions = IntervalSet(faults + client.list_outages())
        can_upload = not is_gone(index, client)
        for capture in client.captures:
            if not capture.stamp.take:
                continue
            save_time = save_times.get(capture.stamp)
            if can_upload and not is_lost_to_kill(client, capture):
                results.add_case("all_saved", save_time is not None, client, "lost", capture)
            if save_time is None:
                continue
            is_stored = any((member_id, capture.stamp, capture.payload_hash) in stored_frames
                            for member_id in member_ids)
            check = "saved_durable" if capture.stamp.take in read_numbers else "take_readable"
            results.add_case(check, is_stored, client, capture, "is not in the take")
            if not disruptions.overlaps(capture.time, save_time):
                results.add_figure("save_latency_without_faults_ms", save_time - capture.time)


def check_take_contents(index: RoomIndex, results: Results) -> None:
    captured_frames = {(member_id, capture.stamp, capture.payload_hash)
                       for client in index.room.clients for member_id in get_member_ids(client)
                       for capture in client.captures}
    for take in index.room.takes:
        hashes = take.header["read_hashes"]
        results.add_case("exactly_once", len(set(hashes)) <= 1, "reads differ:", take.header)
        results.add_case("take_readable", len(hashes) >= 2 and not take.header["read_errors"],
                         take.header)
        copy_counts = Counter(frame[:2] for frame in take.frames)
        for frame in take.frames:
            results.add_case("exactly_once", copy_counts[frame[:2]] == 1
                             and frame in captured_frames
                             and frame.stamp.take == take.header["number"],
                             frame, "is repeated or was not captured for this take")


def check_manifests(index: RoomIndex, results: Results) -> None:
    for take in index.room.takes:
        number = take.header["number"]
        spans = [(segment, following.start_tick) for segment, following
                 in itertools.pairwise(index.timeline) if segment.first_stamp.take == number]
        played = {segment.get_stamp(tick) for segment, end_tick in spans
                  for tick in range(segment.start_tick, end_tick)}
        for member_id in {frame.member_id for frame in take.frames}:
            stored = {frame.stamp for frame in take.frames if frame.member_id == member_id}
            listed = {Stamp(number, hole.segment, hole.first_frame_index + offset)
                      for hole in take.holes if hole.member_id == member_id
                      for offset in range(hole.frame_count)}
            results.add_case("all_saved", played <= stored | listed and not stored & listed,
                             "take", number, "lists wrong holes for member", member_id)
        if spans and take.header["finish_time"] is not None:
            latency_ms = take.header["finish_time"] - index.get_tick_time(spans[-1][1])
            results.add_figure("finish_latency_ms", latency_ms)
            results.add_case("all_saved", latency_ms <= MAX_FINISH_LATENCY_MS,
                             "take", number, "finished after", round(latency_ms), "ms")
    finished = {take.header["number"] for take in index.room.takes
                if take.header["finish_time"] is not None}
    for number in {segment.first_stamp.take for segment in index.timeline} - {0}:
        results.add_case("all_saved", number in finished, "take", number, "never finished")


def check_revisions(index: RoomIndex, results: Results) -> None:
    save_times = {(member_id, save.stamp): save.time for client in index.room.clients
                  for member_id in get_member_ids(client) for save in client.saves}
    for take in index.room.takes:
        for earlier, later in itertools.pairwise(take.newest_revisions):
            results.add_case("exactly_once", earlier["revision"] <= later["revision"],
                             "a read went back:", earlier, later)
        reads = sorted([*take.older_revisions, take],
                       key=lambda read: int(read.header["content"]["revision"]))
        for older, newer in itertools.pairwise(reads):
            number = older.header["content"]["revision"]
            added = set(newer.frames) - set(older.frames)
            results.add_case("exactly_once", Counter(older.frames) <= Counter(newer.frames)
                             and (not added or number < newer.header["content"]["revision"]),
                             "a frame changed in", older.header)
            newest_until = max((answer["request"]["start"] for answer in take.newest_revisions
                                if answer["revision"] <= number), default=0)
            for frame in added:
                save_time = save_times.get(frame[:2], math.inf)
                results.add_case("exactly_once",
                                 newest_until <= save_time + MAX_REVISION_LATENCY_MS,
                                 frame, "was in no revision 30 s after", save_time)


def check_completeness(index: RoomIndex, results: Results) -> None:
    for take in (take for take in index.room.takes if take.header["read_hashes"]):
        number, stored_frames = take.header["number"], set(take.frames)
        singers = [client for client in index.room.clients
                   if any(capture.stamp.take == number for capture in client.captures)]
        for name in set(map(repr, singers)):
            runs = [client for client in singers if repr(client) == name]
            member_ids = {member_id for run in runs for member_id in get_member_ids(run)}
            missing = [(run, capture) for run in runs for capture in run.captures
                       if capture.stamp.take == number and stored_frames.isdisjoint(
                           TakeFrame(member_id, capture.stamp, capture.payload_hash)
                           for member_id in member_ids)]
            is_declared = all(number in [record["take_number"] for record in run.declarations]
                              for run in runs)
            if member_ids.isdisjoint(take.header["content"]["complete_members"]):
                holds = bool(missing) or not is_declared
            else:
                holds = ((is_declared or is_gone(index, runs[0]))
                         and all(itertools.starmap(is_lost_to_kill, missing)))
            results.add_case("all_saved", holds, name, "has a wrong is_complete in take", number)


TAKE_CHECKS = [check_saves, check_take_contents, check_manifests, check_revisions,
               check_completeness]
