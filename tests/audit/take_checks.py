"""Checks of one room's finished takes against what its singers captured."""

import itertools
from collections import Counter

from history import END_CRASHED, Client, Stamp
from results import IntervalSet, Results
from room_index import RoomIndex

MAX_FINISH_LATENCY_MS = 30_000
FAULT_RECOVERY_MS = 3000


def get_member_ids(client: Client) -> set[int]:
    return {join.member_id for join in client.joins}


def check_saves(index: RoomIndex, results: Results) -> None:
    stored_frames = {frame for take in index.room.takes for frame in take.frames}
    read_numbers = {take.header["number"] for take in index.room.takes
                    if take.header["read_hashes"]}
    faults = index.run.list_fault_intervals("", FAULT_RECOVERY_MS)
    for client in index.room.clients:
        member_ids = get_member_ids(client)
        save_times = {save.stamp: save.time for save in client.saves if not save.is_abandoned}
        disruptions = IntervalSet(faults + client.list_outages())
        for capture in client.captures:
            if not capture.stamp.take:
                continue
            save_time = save_times.get(capture.stamp)
            if client.header["end_reason"] != END_CRASHED:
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


TAKE_CHECKS = [check_saves, check_take_contents, check_manifests]
