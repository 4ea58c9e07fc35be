"""Checks of what mixers sent and members heard in one room."""

import itertools
import math
from collections import defaultdict

from history import (DELIVERY_DROPPED, DELIVERY_HELD, DELIVERY_NORMAL, END_FAILED,
                     FRAME_MS, Capture, Client, Interval, Mix, Playout, Uplink, parse_interval)
from host_stalls import MAX_MIX_LATENESS_MS, WINDOW_MS
from results import IntervalSet, Quality, Results, get_percentile
from room_index import RoomIndex

MAX_ALIGNMENT_ERROR_MS = 10
MAX_GAP_MS = 300
# A fault on a real process begins and ends this far inside its recorded interval, at most.
FAULT_INJECTION_MS = 100
ARRIVAL_MARGIN_MS = 2
MAX_LOCAL_TRIP_MS = 0.5


def has_seat(mask: int, capture: Capture) -> bool:
    return bool(mask >> capture.seat_index & 1)


def is_heard(capture: Capture | None, playout: Playout | None) -> bool:
    return (capture is not None and playout is not None and not playout.is_concealed
            and has_seat(playout.mixed_seats, capture))


def check_alignment(index: RoomIndex, results: Results) -> None:
    for client in index.room.clients:
        for _, group in itertools.groupby(client.speaker_markers, lambda marker: marker.tick):
            markers = list(group)
            offsets = [0, *(marker.offset for marker in markers if marker.is_found)]
            error_ms = max(offsets) - min(offsets)
            results.add_figure("alignment_error_ms", error_ms, 2)
            is_complete = all(marker.is_found for marker in markers)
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


def list_arrivals(singer: Client) -> list[Uplink]:
    """Returns the frames that reached a mixer, latest first."""
    # A frame that no tap saw has no arrival time.
    uplinks = [uplink for uplink in singer.uplinks
               if uplink.delivery in (DELIVERY_NORMAL, DELIVERY_HELD) and uplink.arrival_time]
    return sorted(uplinks, key=lambda uplink: -uplink.arrival_time)


def find_arrival_times(singer: Client) -> dict[tuple[int, int], float]:
    """Returns the first arrival of each (mixer id, tick)."""
    return {(uplink.mixer_id, uplink.tick): uplink.arrival_time for uplink in list_arrivals(singer)}


def group_alarmed_arrivals(singer: Client) -> dict[int, list[Uplink]]:
    """Returns each tick's arrivals in packets with an alarm, which a standby relays."""
    arrivals = defaultdict(list)
    for uplink in list_arrivals(singer):
        if uplink.is_alarmed:
            arrivals[uplink.tick].append(uplink)
    return arrivals


def could_be_relayed(index: RoomIndex, uplink: Uplink, mix: Mix) -> bool:
    """True if `uplink` reached a standby in time, and no fault kept it from the sender of `mix`."""
    # The load generator reads the clock after sending, and can be preempted in between.
    max_lateness_ms = index.run.header["schedule_accuracy"]["max_lateness"]
    if mix.is_backup or uplink.arrival_time - max_lateness_ms > mix.departure_time:
        return False
    standby, primary = index.mixer_nodes.get(uplink.mixer_id), index.mixer_nodes.get(mix.mixer_id)
    for fault in index.run.faults:
        is_standby_stopped = standby in fault["node_ids"] and (
            fault["is_cut_from_clients"] or fault["action"] in ("kill", "wipe", "pause"))
        is_primary_cut = (fault["is_cut_from_mixers"] and primary in fault["node_ids"]
                          and standby not in fault["node_ids"])
        start, end = parse_interval(fault)
        if ((is_standby_stopped or is_primary_cut)
                and start + FAULT_INJECTION_MS <= uplink.arrival_time
                and mix.departure_time <= end - FAULT_INJECTION_MS):
            return False
    return True


def check_mix_contents(index: RoomIndex, results: Results) -> None:
    round_trips_us = dict(index.room.header["network_round_trips_us"])
    cuts = {mixer_id: IntervalSet(map(parse_interval, filter(
        lambda fault: fault["is_cut_from_clients"], index.run.list_node_faults(node))))
        for mixer_id, node in index.mixer_nodes.items()}
    arrival_times = {client: find_arrival_times(client) for client in index.room.clients}
    alarmed_arrivals = {client: group_alarmed_arrivals(client) for client in index.room.clients}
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
                    and not cuts[mix.mixer_id].overlaps(arrival_time, due_time)
                    and not index.outages[singer].overlaps(arrival_time, due_time)):
                results.add_case("mix_complete", is_mixed, member, mix, "lacks", singer,
                                 "with a margin in ms of", margin_ms)
            if is_mixed:
                has_arrived = arrival_time < math.inf or any(
                    could_be_relayed(index, uplink, mix)
                    for uplink in alarmed_arrivals[singer][mix.tick])
                results.add_case("mix_position", capture.stamp == mix.stamp and has_arrived,
                                 member, mix, "contains", singer, capture)
            elif (capture.is_voiced and has_seat(previous.mixed_seats, capture)
                  and (previous.tick + 1, previous.mixer_id) == (mix.tick, mix.mixer_id)):
                results.add_case("concealment", has_seat(mix.concealed_seats, capture),
                                 member, mix, "does not conceal", singer)


def check_timeliness(index: RoomIndex, results: Results) -> None:
    """Counts every tick from a client's first mix to its last, whether or not a mix was sent."""
    faults = {node: IntervalSet(index.run.list_fault_intervals(node, MAX_GAP_MS))
              for node in index.mixer_nodes.values()}
    round_trips_us = dict(index.room.header["network_round_trips_us"])
    steals = {node: IntervalSet(parse_interval(fault) for fault in index.run.list_node_faults(node)
                                if fault["action"] == "steal_cpu") for node in faults}
    for client in index.room.clients:
        mixes: dict[int, Mix] = {mix.tick: mix for mix in sorted(
            client.mixes, key=lambda mix: -mix.departure_time)}
        absences = IntervalSet([*client.list_outages(), Interval(client.get_end_time(), math.inf)])
        for previous, mix in itertools.pairwise(sorted(mixes.values())):
            span = previous.departure_time, mix.departure_time
            node = index.mixer_nodes[previous.mixer_id]
            if (absences.overlaps(*span)
                    or (previous.mixer_id != mix.mixer_id and faults[node].overlaps(*span))):
                continue
            due_time = get_due_time(index, previous.mixer_id, previous.tick + 1,
                                    previous.next_deadline)
            lateness_ms = mix.departure_time - due_time
            if steals[node].overlaps(due_time, due_time):
                results.add_figure("lateness_under_steal_cpu_ms", lateness_ms)
                continue
            outcomes = results.mix_outcomes[node, int(due_time // WINDOW_MS)]
            stalls = index.cpu_stalls.get(mix.mixer_id)
            if mix.tick > previous.tick + 1:
                outcomes["late"] += mix.tick - previous.tick - 1
                due_time = get_due_time(index, mix.mixer_id, mix.tick, mix.deadline)
            # Without a real network, a long round trip means that the mixer holds every packet.
            if not mix.packet_id:
                due_time -= max(round_trips_us.get(mix.mixer_id, 0) / 1e3 - MAX_LOCAL_TRIP_MS, 0)
            if mix.departure_time - due_time <= MAX_MIX_LATENESS_MS:
                outcomes["on_time"] += 1
            elif stalls and stalls.covers_mix(due_time, mix.departure_time):
                outcomes["stalled"] += 1
            else:
                outcomes["late"] += 1


def find_scripted_losses(member: Client, singer: Client) -> set[int]:
    """Returns the ticks whose first transmission an emulated link dropped or held."""
    uplink_deliveries = {uplink.tick: uplink.delivery for uplink in reversed(singer.uplinks)}
    mix_deliveries = {mix.tick: mix.delivery for mix in member.mixes if not mix.is_repair}
    deliveries = itertools.chain(uplink_deliveries.items(), mix_deliveries.items())
    return {tick for tick, delivery in deliveries if delivery in (DELIVERY_HELD, DELIVERY_DROPPED)}


def check_gaps(index: RoomIndex, results: Results) -> None:
    """Applies the limit to every gap in a voice, not only to those near a fault."""
    total_outages = index.find_total_outages()
    stated_limit_ms = index.run.header["expectations"]["max_gap_ms"]
    for member, singer in itertools.permutations(index.room.clients, 2):
        outages = IntervalSet(member.list_outages() + singer.list_outages())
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
            # Only losses at the edges of a gap can have lengthened it.
            ticks = range(before.tick + 1, after.tick)
            edge_ticks = {tick for edge in (ticks, ticks[::-1])
                          for tick in itertools.takewhile(scripted_losses.__contains__, edge)}
            gap_ms -= max(FRAME_MS * len(edge_ticks),
                          outages.measure_overlap(before.time, after.time))
            limit_ms = (stated_limit_ms if total_outages.overlaps(before.time, after.time)
                        else min(stated_limit_ms, MAX_GAP_MS))
            results.add_figure("failover_gap_ms", gap_ms)
            results.add_case("failover_gap", gap_ms <= limit_ms,
                             member, "lost", singer, "for", round(gap_ms), "ms after", before)


def measure_quality_per_second(index: RoomIndex) -> dict[int, Quality]:
    seconds: dict[int, Quality] = defaultdict(Quality)
    for member, singer in itertools.permutations(index.room.clients, 2):
        if not member.playouts:
            continue
        scripted_losses = find_scripted_losses(member, singer)
        outages = IntervalSet(member.list_outages() + singer.list_outages())
        for capture in singer.captures:
            if (not capture.is_voiced or outages.overlaps(capture.time, capture.time)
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
