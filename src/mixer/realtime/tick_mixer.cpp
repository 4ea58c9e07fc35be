#include "mixer/realtime/tick_mixer.h"

#include <algorithm>

#include "mixer/realtime/downlink.h"

namespace cuckoo::mixer {
namespace {

/// A member whose uplink has stalled still hears the mix for this long.
constexpr Duration kMixTimeout = 10s;
/// Bounds on the lateness at which a tick is skipped. Members learn from mixes within the first to
/// allow for stalls, and no client would play one beyond the second.
constexpr Duration kMinSkippedLateness = 2 * kFrameDuration;
constexpr Duration kMaxMixLateness = 100ms;

/// Gives the seat a channel exactly if its member is connected. Returns whether it has one.
inline bool update_channel(const RoomContext& room, Time now, size_t seat_index) {
  SeatChannel& channel = room.table.seats[seat_index].channel;
  const std::optional<Time>& last_heard = room.table.evidence[seat_index].last_heard;
  if (!last_heard || now - *last_heard > kMixTimeout) {
    channel.close(room.thread);
    return false;
  }
  return channel.is_open() || channel.open(room.thread, room.get_view().codec_profile);
}

void update_mixing_state(RoomContext& room, Time now) {
  RoomOwnership& ownership = room.ownership;
  if (ownership.is_evaluating()) {
    ownership.run_due_evaluation(now, TickMixer::is_mixable(room, now), room.get_view(),
                                 room.table.evidence);
  }
  if (room.schedule.is_mixing() == ownership.is_mixing()) return;
  if (room.schedule.is_mixing()) {
    room.schedule.stop_mixing();
    for (RoomSeat& seat : room.table.seats) seat.channel.close(room.thread);
    return;
  }
  room.schedule.start_mixing(ownership.to_room_time(now));
  // The rooms that consider a backup before this one's first tick must see its seats as taken.
  if (ownership.is_backing_up()) {
    for (const size_t index : room.announced.get_occupied_seats()) update_channel(room, now, index);
  }
}

/// Each member is heard for one more second in all, which covers its way to learn of the close.
bool admit_frame_after_close(Tick tick, RoomSeat& seat) {
  constexpr uint32_t kMaxClosedFrameCount = 1s / kFrameDuration;
  if (seat.closed_frame_count == kMaxClosedFrameCount) return false;
  seat.closed_frame_count += seat.session->get_live_frame(tick).tick == tick ? 1 : 0;
  return true;
}

/// False if a mix that leaves `lateness` after its deadline would miss every member's playout.
bool is_playable(const RoomContext& room, Duration lateness) {
  if (lateness <= kMinSkippedLateness) return true;
  const Duration departure = room.schedule.get_deadline() + lateness;
  return lateness <= kMaxMixLateness &&
         std::ranges::any_of(room.table.seats, [&](const RoomSeat& seat) {
           return seat.session &&
                  departure + seat.report.round_trip / 2 < seat.report.playout_delay;
         });
}

void skip_late_ticks(RoomContext& room, Tick tick_count) {
  room.schedule.skip_ticks(tick_count);
  for (const RoomSeat& seat : room.table.seats)
    room.thread.counters.late_mixes += seat.channel.is_open() ? tick_count : 0;
}

}  // namespace

Time TickMixer::get_due_time(const RoomContext& room) {
  const TickSchedule& schedule = room.schedule;
  if (schedule.is_mixing() != room.ownership.is_mixing()) return Time::min();
  return std::min(room.ownership.get_next_evaluation_time(),
                  schedule.is_mixing()
                      ? room.ownership.to_local_time(schedule.get_mix_time(kDueEarliness))
                      : Time::max());
}

size_t TickMixer::prepare_mix(RoomContext& room, Time now,
                              std::span<engine::MemberJob, kMaxSeats> jobs) {
  update_mixing_state(room, now);
  if (!is_mixable(room, now)) return 0;
  room.update_hold(now);
  const Duration lateness = room.ownership.to_room_time(now) - room.schedule.get_deadline_time();
  const auto backlog_tick_count = static_cast<Tick>(lateness / kFrameDuration);
  if (room.thread.overload.is_overloaded()) {
    skip_late_ticks(room, backlog_tick_count);
  } else if (!is_playable(room, lateness)) {
    skip_late_ticks(room, backlog_tick_count + 1);
    return 0;
  }
  if (room.ownership.is_primary())
    room.ownership.update_member_reachability(now, room.table.evidence);
  const size_t job_count = fill_jobs(room, now, jobs);
  if (lateness > kLateMixThreshold) room.thread.counters.late_mixes += job_count;
  if (job_count == 0 && has_absent_singer_) room.schedule.advance_tick();
  if (job_count == 0 && !has_absent_singer_) room.schedule.finish_empty_tick();
  return job_count;
}

size_t TickMixer::fill_jobs(RoomContext& room, Time now,
                            std::span<engine::MemberJob, kMaxSeats> jobs) {
  const AnnouncedState& announced = room.announced;
  const pb::CodecProfile codec_profile = room.get_view().codec_profile;
  const Tick tick = room.schedule.get_next_tick();
  const Stamp stamp = announced.get_timeline().get_stamp(tick);
  if (stamp.is_recorded() &&
      std::exchange(statistics_take_number_, stamp.take_number) != stamp.take_number) {
    for (RoomSeat& seat : room.table.seats) seat.channel.reset_statistics();
  }
  if (std::exchange(is_recording_, stamp.is_recorded()) && !is_recording_) {
    for (RoomSeat& seat : room.table.seats) seat.take_statistics = seat.channel.get_statistics();
  }
  missed_segment_.reset();
  has_absent_singer_ = false;
  size_t job_count = 0;
  for (const size_t index : announced.get_occupied_seats()) {
    RoomSeat& seat = room.table.seats[index];
    if (!update_channel(room, now, index)) {
      if (is_recording_ && announced.get_audible_seats().contains(index) && seat.session &&
          seat.session->is_capturing) {
        seat.channel.count_missing_frame();
        has_absent_singer_ = true;
      }
      continue;
    }
    engine::MemberJob& job = jobs[job_count++];
    seat.channel.prepare_job(codec_profile, *seat.session, job);
    if (!announced.get_audible_seats().contains(index)) continue;
    if (tick >= room.get_view().closed_tick && !admit_frame_after_close(tick, seat)) continue;
    const MemberSession::LiveFrame& frame = seat.session->get_live_frame(tick);
    if (frame.tick == tick && frame.stamp.segment > announced.get_timeline_sequence())
      missed_segment_ = std::min(missed_segment_.value_or(UINT32_MAX), frame.stamp.segment);
    seat.channel.add_input(room.thread, codec_profile, *seat.session, tick, stamp, job);
  }
  return job_count;
}

void TickMixer::finish_mix(RoomContext& room, Time now, const engine::RoomJob& job) const {
  TickSchedule& schedule = room.schedule;
  ThreadContext& thread = room.thread;
  std::array<RoomSeat, kMaxSeats>& seats = room.table.seats;
  protocol::DownlinkMix mix{
      .tick = schedule.get_next_tick(),
      .stamp = room.announced.get_timeline().get_stamp(schedule.get_next_tick()),
      .delay_samples = static_cast<uint16_t>(thread.engine->get_delay_samples()),
      .deadline = schedule.get_deadline()};
  schedule.advance_tick();
  mix.next_deadline = schedule.get_deadline();

  // Jobs are in the order of the seats that have a channel.
  std::array<size_t, kMaxSeats> seat_indices{};
  for (size_t seat_index = 0, job_index = 0; job_index < job.members.size(); ++seat_index) {
    SeatChannel& channel = seats[seat_index].channel;
    if (!channel.is_open()) continue;
    const bool is_mixed = (job.mixed_mask >> job_index & 1) != 0;
    const bool is_concealed =
        (job.concealed_mask >> job_index & 1) != 0 || channel.is_frame_refused();
    mix.mixed_seats |= static_cast<int>(is_mixed) << seat_index;
    mix.concealed_seats |= static_cast<int>(is_concealed) << seat_index;
    channel.count_frame(thread.counters, is_mixed, is_concealed);
    thread.counters.refused_frames += is_concealed && !job.members[job_index].input.empty();
    seats[seat_index].session->renew_live_frames(schedule.get_next_tick(), thread.payloads);
    seat_indices[job_index++] = seat_index;
  }
  for (size_t job_index = 0; job_index < job.members.size(); ++job_index) {
    MemberSession& session = *seats[seat_indices[job_index]].session;
    if (!room.is_serving(now, seat_indices[job_index])) continue;
    // The member has left the segment of this mix.
    if (missed_segment_ && session.applied_sequence >= *missed_segment_) continue;
    if (mix.tick >= room.hold.get_held_position().tick) {
      // The member keeps its clock and its acknowledgements, and raises no alarm.
      protocol::DownlinkPacket status;
      send_downlink(room, now, session, status);
      continue;
    }
    const engine::MemberJob& member = job.members[job_index];
    mix.payload = std::span(member.output).first(member.output_size);
    mix.suggested_lead = schedule.get_suggested_lead(seat_indices[job_index]);
    send_mix(room, now, session, mix);
  }
}

}  // namespace cuckoo::mixer
