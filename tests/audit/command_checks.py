"""Checks of one room's command order and timeline."""

import itertools
import math
from collections import Counter

from history import (COMMAND_PAUSE, COMMAND_PLAY, COMMAND_SEEK, COMMAND_STOP, ERROR_CONFLICT,
                     ERROR_RATE_LIMITED, ERROR_UNKNOWN_OUTCOME, Event, Record, parse_interval)
from results import IntervalSet, Results
from room_index import RoomIndex

MAX_ANNOUNCEMENT_LEAD_MS = 1000
# A member who learns of a segment this long before singing a frame was told in time.
REACTION_MS = 50
MIN_BURST_SIZE = 10
RATE_WINDOW_MS = 5000


def collect_events(index: RoomIndex) -> dict[int, Event]:
    return {event.sequence: event for client in index.room.clients for event in client.events
            if not event.is_snapshot}


def check_event_order(index: RoomIndex, results: Results) -> None:
    events = collect_events(index)
    for client in index.room.clients:
        for previous, event in itertools.pairwise(client.events):
            if event.is_snapshot:
                holds = (event.sequence >= previous.sequence
                         and index.outages[client].overlaps(previous.time, event.time))
            else:
                holds = (event.sequence == previous.sequence + 1
                         and event[1:] == events[event.sequence][1:])
            results.add_case("command_order", holds, client, "applied", event, "after", previous)
    id_counts = Counter(event.command_id for event in events.values() if event.command_id)
    for command_id, count in id_counts.items():
        results.add_case("command_order", count == 1, "command", command_id, "was applied twice")


def check_command_outcomes(index: RoomIndex, results: Results) -> None:
    events = collect_events(index)
    sequences = {event.command_id: sequence for sequence, event in events.items()}
    acknowledged = [command for command in index.room.commands
                    if command["request"]["error_code"] == 0]
    for command in index.room.commands:
        error_code = command["request"]["error_code"]
        sequence = sequences.get(command["id"])
        if error_code == 0:
            # No member records an event that is applied while all are offline or gone.
            is_unobserved = sequence is None and command["sequence"] not in events
            holds = is_unobserved or sequence == command["sequence"]
        else:
            holds = error_code == ERROR_UNKNOWN_OUTCOME or sequence is None
        results.add_case("command_order", holds, command, "was applied as event", sequence)
        send_time = parse_interval(command["request"]).start
        earlier_sequence = max((other["sequence"] for other in acknowledged
                                if other["request"]["interval"]["end"] < send_time), default=0)
        if sequence := sequence or command["sequence"]:
            results.add_case("command_order", sequence > earlier_sequence,
                             command, "precedes the acknowledged event", earlier_sequence)


def may_conflict(index: RoomIndex, command: Record) -> bool:
    """Whether the playback state can have forbidden `command` while it was pending."""
    conflicting_kinds = {COMMAND_PLAY: {COMMAND_PLAY}, COMMAND_PAUSE: {COMMAND_PAUSE, COMMAND_STOP},
                         COMMAND_STOP: {COMMAND_STOP}}.get(command["kind"], set())
    start, end = parse_interval(command["request"])
    changes = sorted((other["sequence"] or math.inf, parse_interval(other["request"]),
                      other["kind"]) for other in index.room.commands
                     if other["kind"] in (COMMAND_PLAY, COMMAND_PAUSE, COMMAND_STOP)
                     and other["request"]["error_code"] in (0, ERROR_UNKNOWN_OUTCOME))
    kinds = {COMMAND_STOP}
    for sequence, interval, kind in changes:
        if interval.end < start and sequence < math.inf:
            kinds = {kind}
        elif interval.start <= end:
            kinds.add(kind)
    return bool(kinds & conflicting_kinds)


def check_rejections(index: RoomIndex, results: Results) -> None:
    """A conflict needs a cause in the room's state, and a rate limit a burst of commands."""
    send_times = [parse_interval(command["request"]).start for command in index.room.commands]
    for command in index.room.commands:
        start, end = parse_interval(command["request"])
        if command["request"]["error_code"] == ERROR_CONFLICT:
            results.add_case("command_order", may_conflict(index, command),
                             command, "conflicts with nothing")
        elif command["request"]["error_code"] == ERROR_RATE_LIMITED:
            recent_count = sum(start - RATE_WINDOW_MS <= time <= end for time in send_times)
            results.add_case("command_order", recent_count > MIN_BURST_SIZE,
                             command, "was rate limited after", recent_count, "commands")


def measure_command_latency(index: RoomIndex, results: Results) -> None:
    """From sending a command to each member applying it, without leaderless time."""
    send_times = {command["id"]: parse_interval(command["request"]).start
                  for command in index.room.commands}
    leaderless = IntervalSet(map(parse_interval, index.run.leaderless_intervals))
    for client in index.room.clients:
        for event in client.events:
            span = send_times.get(event.command_id, math.inf), event.time
            if (span[0] == math.inf
                    or any(outages.overlaps(*span) for outages in index.outages.values())):
                continue
            latency_ms = span[1] - span[0] - leaderless.measure_overlap(*span)
            results.add_figure("command_latency_ms", latency_ms)
            results.add_case("command_latency", latency_ms <= 2000,
                             client, "applied", event, "after", round(latency_ms), "ms")


def check_announcements(index: RoomIndex, results: Results) -> None:
    for previous, segment in itertools.pairwise(index.timeline):
        if segment.is_from_snapshot:
            continue
        if previous.first_stamp.take:
            expected_frame = previous.get_stamp(segment.start_tick).frame
            results.add_case("seek_position", segment.left_frame_index == expected_frame,
                             segment, "does not leave frame", expected_frame)
        lead_ms = index.get_tick_time(segment.start_tick) - segment.time
        if not any(outages.overlaps(segment.time, segment.time)
                   for outages in index.outages.values()):
            results.add_figure("announcement_lead_ms", lead_ms)
            results.add_case("seek_position", 0 < lead_ms <= MAX_ANNOUNCEMENT_LEAD_MS,
                             segment, "was announced", round(lead_ms), "ms ahead")
    for command in index.room.commands:
        if command["kind"] == COMMAND_SEEK and command["sequence"] in index.segments:
            entered = index.segments[command["sequence"]].first_stamp
            results.add_case("seek_position", entered.frame == command["frame_index"],
                             command, "entered", entered)


def check_segment_switches(index: RoomIndex, results: Results) -> None:
    for client in index.room.clients:
        for segment in client.segments:
            expected = index.segments[segment.first_stamp.segment]
            results.add_case("seek_position", segment[2:] == expected[2:],
                             client, "learned", segment, "instead of", expected)
        learn_times = {segment.first_stamp.segment: segment.time
                       for segment in reversed(client.segments)}
        rows = itertools.chain(((row.tick, row.stamp, row.time) for row in client.captures),
                               ((row.tick, row.stamp, row.time) for row in client.playouts))
        for tick, stamp, time in rows:
            expected_stamp = index.get_stamp(tick)
            if learn_times.get(expected_stamp.segment, math.inf) + REACTION_MS < time:
                results.add_case("seek_position", stamp == expected_stamp,
                                 client, "used", stamp, "instead of", expected_stamp, "at", time)


COMMAND_CHECKS = [check_event_order, check_command_outcomes, check_rejections,
                  measure_command_latency, check_announcements, check_segment_switches]
