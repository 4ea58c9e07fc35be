"""Checks of what mixers sent and members heard in one room."""

import itertools
import math
from collections import defaultdict

from history import (DELIVERY_DROPPED, DELIVERY_HELD, DELIVERY_NORMAL, END_FAILED,
                     FRAME_MS, Capture, Client, Interval, Mix, Playout, parse_interval)
from results import IntervalSet, Quality, Results, get_percentile
from room_index import RoomIndex

MAX_ALIGNMENT_ERROR_MS = 10
MAX_GAP_MS = 300
MAX_LAG_MS = 250
MAX_MIX_LATENESS_MS = 5
ARRIVAL_MARGIN_MS = 2
REPLACEMENT_MS = 15_000
# A mixer that becomes slow is in a failover for this long. Its other rooms must then be on time.
SLOW_MIXER_FAILOVER_MS = 1000
# A second with a longer host stall is left out of the comparisons of lag and concealment.
MAX_COMPARED_STALL_MS = 100


def has_seat(mask: int, capture: Capture) -> bool:
    return bool(mask >> capture.seat_index & 1)


def is_heard(capture: Capture | None, playout: Playout | None) -> bool:
    return (capture is not None and playout is not None and not playout.is_concealed
            and has_seat(playout.mixed_seats, capture))


def check_alignment(index: RoomIndex, results: Results) -> None:
    for client in index.room.clients:
        playouts = index.playouts[client]
        for tick, group in itertools.groupby(client.speaker_markers, lambda marker: marker.tick):
            if not playouts.keys() >= {tick - 1, tick, tick + 1}:
                continue
            markers = list(group)
            # Lengthening a frame moves all its markers together. Shortening destroys them.
            stretch_ms = playouts[tick + 1].time - playouts[tick].time - FRAME_MS
            if stretch_ms < -0.1:
                continue
            intact_seats = 0xff if stretch_ms < 0.1 else 0
            for playout in (playouts[tick - 1], playouts[tick], playouts[tick + 1]):
                intact_seats &= 0 if playout.is_concealed else playout.mixed_seats
            offsets = [marker.offset for marker in markers if marker.is_found] or [0]
            error_ms = max(max(offsets) - min(offsets), max(offsets) - stretch_ms, -min(offsets))
            results.add_figure("alignment_error_ms", error_ms, 2)
            is_complete = all(marker.is_found for marker in markers
                              if intact_seats >> marker.seat_index & 1)
            results.add_case("alignment", is_complete and error_ms <= MAX_ALIGNMENT_ERROR_MS,
                             client, markers)


def check_sessions(index: RoomIndex, results: Results) -> None:
    """No session fails, and every member who has played audio plays until leaving."""
    for client in index.room.clients:
        end_time = min(client.get_end_time(), index.run.header["duration"])
        plays_to_end = (not client.playouts or client.playouts[-1].time > end_time - 1000
                        or index.outages[client].overlaps(end_time, end_time))
        results.add_case("session_survives",
                         plays_to_end and client.header["end_reason"] != END_FAILED,
                         client, end_time, client.header["error_message"], client.playouts[-1:])


def check_monotonic(index: RoomIndex, results: Results) -> None:
    for client in index.room.clients:
        for previous, playout in itertools.pairwise(client.playouts):
            segment = index.segments.get(playout.stamp.segment)
            is_announced = segment is not None and segment.get_stamp(playout.tick) == playout.stamp
            results.add_case("monotonic", is_announced and playout.stamp[1:] > previous.stamp[1:],
                             client, playout, "follows", previous)


def get_due_time(index: RoomIndex, mixer_id: int, tick: int, deadline: float) -> float:
    return index.get_tick_time(tick + 1, mixer_id) + deadline


def find_arrival_times(singer: Client) -> dict[tuple[int, int], float]:
    """Returns the first arrival of each (mixer id, tick)."""
    # A frame that no tap saw has no arrival time.
    uplinks = [uplink for uplink in singer.uplinks
               if uplink.delivery in (DELIVERY_NORMAL, DELIVERY_HELD) and uplink.arrival_time]
    return {(uplink.mixer_id, uplink.tick): uplink.arrival_time
            for uplink in sorted(uplinks, key=lambda uplink: -uplink.arrival_time)}


def check_mix_contents(index: RoomIndex, results: Results) -> None:
    round_trips_us = dict(index.room.header["network_round_trips_us"])
    faults = {mixer_id: IntervalSet(index.run.list_fault_intervals(node))
              for mixer_id, node in index.mixer_nodes.items()}
    arrival_times = {client: find_arrival_times(client) for client in index.room.clients}
    for member, singer in itertools.permutations(index.room.clients, 2):
        captures = index.captures[singer]
        for previous, mix in itertools.pairwise(mix for mix in member.mixes if not mix.is_repair):
            if (capture := captures.get(mix.tick)) is None:
                continue
            arrival_time = arrival_times[singer].get((mix.mixer_id, mix.tick), math.inf)
            is_mixed = has_seat(mix.mixed_seats, capture)
            due_time = get_due_time(index, mix.mixer_id, mix.tick, mix.deadline)
            margin_ms = due_time - arrival_time - round_trips_us.get(mix.mixer_id, 0) / 1e3
            if (capture.is_voiced and capture.stamp == mix.stamp and margin_ms >= ARRIVAL_MARGIN_MS
                    and not faults[mix.mixer_id].overlaps(arrival_time, due_time)
                    and not index.outages[singer].overlaps(arrival_time, due_time)):
                results.add_case("mix_complete", is_mixed, member, mix, "lacks", singer,
                                 "with a margin in ms of", margin_ms)
            if is_mixed:
                results.add_case("mix_position",
                                 capture.stamp == mix.stamp and arrival_time < math.inf,
                                 member, mix, "contains", singer, capture)
            elif (capture.is_voiced and has_seat(previous.mixed_seats, capture)
                  and (previous.tick + 1, previous.mixer_id) == (mix.tick, mix.mixer_id)):
                results.add_case("concealment", has_seat(mix.concealed_seats, capture),
                                 member, mix, "does not conceal", singer)


def list_slow_mixer_failovers(index: RoomIndex, node: str) -> list[Interval]:
    start_times = [parse_interval(fault).start for fault in index.run.faults
                   if fault["action"] == "slow_cpu" and node in fault["node_ids"]]
    return [Interval(start, start + SLOW_MIXER_FAILOVER_MS) for start in start_times]


def check_timeliness(index: RoomIndex, results: Results) -> None:
    """Counts every tick from a client's first mix to its last, whether or not a mix was sent."""
    failovers = IntervalSet(interval for node in set(index.mixer_nodes.values())
                            for interval in index.run.list_fault_intervals(node, MAX_GAP_MS))
    total_outages = index.find_total_outages(REPLACEMENT_MS)
    for client in index.room.clients:
        mixes: dict[int, Mix] = {mix.tick: mix for mix in sorted(
            client.mixes, key=lambda mix: -mix.departure_time)}
        absences = IntervalSet([*client.list_outages(), Interval(client.get_end_time(), math.inf)])
        for previous, mix in itertools.pairwise(sorted(mixes.values())):
            span = previous.departure_time, mix.departure_time
            if (absences.overlaps(*span) or total_outages.overlaps(*span)
                    or (previous.mixer_id != mix.mixer_id and failovers.overlaps(*span))):
                continue
            due_time = get_due_time(index, previous.mixer_id, previous.tick + 1,
                                    previous.next_deadline)
            lateness_ms = mix.departure_time - due_time
            node = index.mixer_nodes[previous.mixer_id]
            outcomes = results.mix_outcomes[node, int(due_time // 10_000)]
            if mix.tick == previous.tick + 1 and lateness_ms <= MAX_MIX_LATENESS_MS:
                outcomes["on_time"] += 1
                continue
            if IntervalSet(list_slow_mixer_failovers(index, node)).overlaps(span[1], span[1]):
                results.add_figure("slow_mixer_lateness_ms", lateness_ms)
                continue
            stall_ms = index.cpu_stalls.measure_overlap(due_time, mix.departure_time)
            is_stalled = stall_ms > 0 and lateness_ms - stall_ms <= MAX_MIX_LATENESS_MS
            outcomes["stalled" if is_stalled else "late"] += mix.tick - previous.tick


def find_scripted_losses(member: Client, singer: Client) -> set[int]:
    """Returns the ticks whose first transmission an emulated link dropped or held."""
    uplink_deliveries = {uplink.tick: uplink.delivery for uplink in reversed(singer.uplinks)}
    mix_deliveries = {mix.tick: mix.delivery for mix in member.mixes if not mix.is_repair}
    deliveries = itertools.chain(uplink_deliveries.items(), mix_deliveries.items())
    return {tick for tick, delivery in deliveries if delivery in (DELIVERY_HELD, DELIVERY_DROPPED)}


def check_gaps(index: RoomIndex, results: Results) -> None:
    """Applies the limit to every gap in a voice, not only to those near a fault."""
    total_outages = index.find_total_outages(REPLACEMENT_MS)
    for member, singer in itertools.permutations(index.room.clients, 2):
        captures = index.captures[singer]
        audible = [playout for playout in member.playouts if playout.tick in captures
                   and playout.time < min(index.run.header["duration"], singer.get_end_time(),
                                          member.get_end_time())]
        # The last playout closes a gap from which the voice never returned.
        heard = [playout for playout in audible[:-1]
                 if is_heard(captures[playout.tick], playout)] + audible[-1:]
        mixer_ids = {mix.tick: mix.mixer_id for mix in member.mixes}
        scripted_losses = find_scripted_losses(member, singer)
        for before, after in itertools.pairwise(heard):
            gap_ms = max(after.time - before.time, (after.tick - before.tick) * FRAME_MS) - FRAME_MS
            is_failover = mixer_ids.get(after.tick) not in (mixer_ids.get(before.tick), None)
            if gap_ms <= MAX_GAP_MS and not is_failover:
                continue
            if any(intervals.overlaps(before.time, after.time) for intervals in (
                    index.outages[member], index.outages[singer], total_outages)):
                continue
            # Only losses at the edges of a gap can have lengthened it.
            ticks = range(before.tick + 1, after.tick)
            gap_ms -= FRAME_MS * len({tick for edge in (ticks, ticks[::-1]) for tick in
                                      itertools.takewhile(scripted_losses.__contains__, edge)})
            results.add_figure("failover_gap_ms", gap_ms)
            results.add_timed_case("failover_gap", gap_ms - MAX_GAP_MS,
                                   index.cpu_stalls.measure_overlap(captures[before.tick].time,
                                                                    after.time),
                                   member, "lost", singer, "for", round(gap_ms), "ms after", before)


def measure_quality_per_second(index: RoomIndex) -> dict[int, Quality]:
    seconds: dict[int, Quality] = defaultdict(Quality)
    total_outages = index.find_total_outages(REPLACEMENT_MS)
    for member, singer in itertools.permutations(index.room.clients, 2):
        if not member.playouts:
            continue
        scripted_losses = find_scripted_losses(member, singer)
        outages = IntervalSet(member.list_outages() + singer.list_outages())
        for capture in singer.captures:
            if (not capture.is_voiced or outages.overlaps(capture.time, capture.time)
                    or total_outages.overlaps(capture.time, capture.time + MAX_LAG_MS)
                    or not member.playouts[0].tick <= capture.tick <= member.playouts[-1].tick):
                continue
            quality = seconds[int(capture.time // 1000)]
            playout = index.playouts[member].get(capture.tick)
            if playout and is_heard(capture, playout):
                quality.lags[round(playout.time - capture.time)] += 1
            elif capture.tick in scripted_losses:
                quality.scripted_loss_count += 1
            else:
                quality.concealed_count += 1
    return seconds


def collect_quality(index: RoomIndex, results: Results) -> None:
    """Fills the pools that run_checks compares, and checks each long take's drift."""
    seconds = measure_quality_per_second(index)
    mixer_faults = index.run.list_fault_intervals("mixer")
    move_times = [sample["departure_time"] for previous, sample in itertools.pairwise(
        index.room.clock_samples) if previous["mixer_id"] != sample["mixer_id"]]

    def add_to_pool(name: str, start_ms: float, end_ms: float) -> Quality:
        pool = Quality()
        for second, quality in seconds.items():
            time = 1000 * second
            if (start_ms <= time + 500 < end_ms
                    and index.cpu_stalls.measure_overlap(time, time + 1000) <= MAX_COMPARED_STALL_MS
                    and not any(time - 500 < move_time < time + 1500 for move_time in move_times)):
                pool.merge_from(quality)
        results.qualities[name].merge_from(pool)
        return pool

    for quality in seconds.values():
        results.qualities["lag"].merge_from(quality)
    duration_ms = index.run.header["duration"]
    add_to_pool("flat_lag before", 0.1 * duration_ms, 0.4 * duration_ms)
    add_to_pool("flat_lag after", 0.7 * duration_ms, duration_ms)
    for start, _ in mixer_faults:
        if not any(start <= move_time <= start + 5000 for move_time in move_times):
            add_to_pool("survivors before", start - 5000, start)
            add_to_pool("survivors after", start, start + 5000)
    for start, end in index.run.list_fault_intervals("store"):
        add_to_pool("store_isolation before", start - 5000, start)
        add_to_pool("store_isolation after", start, end)
    for segment, following in itertools.pairwise(index.timeline):
        if (following.start_tick - segment.start_tick) * FRAME_MS >= 240_000:
            early = add_to_pool("drift before", segment.time + 30_000, segment.time + 60_000)
            late = add_to_pool("drift after", following.time - 30_000, following.time)
            if early.lags and late.lags:
                rise_ms = get_percentile(late.lags, 0.5) - get_percentile(early.lags, 0.5)
                results.add_figure("drift_of_one_take_ms", rise_ms)
                results.add_case("drift", rise_ms <= 10, "median lag rose", rise_ms, "in", segment)


LIVE_CHECKS = [check_alignment, check_sessions, check_monotonic, check_mix_contents,
               check_timeliness, check_gaps, collect_quality]
