#include "mixer/commands/room_timeouts.h"

#include <algorithm>

#include "mixer/commands/capture_windows.h"
#include "mixer/commands/command_rules.h"
#include "mixer/commands/invitations.h"
#include "protocol/take_timeline.h"

namespace cuckoo::mixer {
namespace {

/// A new primary may have been cut off from members who are alive; it lets them reach it first.
constexpr Duration kMinPrimaryTime = 3s;
/// How long a take waits, while the stores are writable, for a member who has a backlog.
constexpr Duration kMaxTailTime = 15min;
/// The grace period lasts at least this long after a member has returned or shown a backlog.
constexpr Duration kProgressTimeout = 5s;
constexpr Tick kMaxTakeTicks = 8h / kFrameDuration;
/// The stop at a song's end is proposed early enough to be announced in time.
constexpr Tick kSongEndNoticeTicks = 46;

/// Unreachable members may be singing such a song still, and it stops without them.
bool is_playing_to_end(const pb::RoomState& state) {
  return state.playback() == pb::PLAYBACK_PLAYING && state.song().frame_count() != 0;
}

}  // namespace

bool RoomTimeouts::has_unobserved_activity(const pb::RoomRecord& record) const {
  for (auto event = record.recent_events().rbegin();
       event != record.recent_events().rend() && event->sequence() > observed_sequence_; ++event) {
    if (event->command().id() != 0 || event->has_member() ||
        event->command().kind() == pb::COMMAND_STOP)
      return true;
  }
  return false;
}

void RoomTimeouts::record_observation(const pb::RoomRecord& record, const RoomSnapshot& snapshot,
                                      const Observation& observation) {
  primary_time_ = observation.is_primary ? primary_time_ + observation.elapsed : Duration();
  store_writable_time_ =
      observation.is_store_writable ? store_writable_time_ + observation.elapsed : Duration();
  idle_time_ = has_unobserved_activity(record) ? Duration() : idle_time_ + observation.elapsed;
  observed_sequence_ = record.state().sequence();
  for (size_t index = 0; index < kMaxSeats; ++index) {
    const RoomSnapshot::Seat& seat = snapshot.seats[index];
    SeatTimer& timer = seat_timers_[index];
    timer.silence += observation.elapsed;
    if (seat.is_connected() || timer.join_sequence != seat.join_sequence)
      timer = {seat.join_sequence};
    timer.is_connected = seat.is_connected();
    if (seat.is_connected()) idle_time_ = {};
    const bool continues_take = seat.join_sequence <= abandoned_take_.sequence ||
                                seat.saving_take_number == abandoned_take_.number;
    if (seat.is_connected() && continues_take &&
        abandoned_take_.number != interrupted_take_number_ &&
        record.state().take_number() == abandoned_take_.number)
      abandoned_take_ = {};
  }
  std::erase_if(stopped_takes_,
                [&](const auto& entry) { return find_open_take(record, entry.first) == nullptr; });
  for (const pb::TakeDescription& take : record.open_takes()) {
    if (take.stop_sequence() == 0 || take.is_sealing()) continue;
    observe_stopped_take(record.state(), take, snapshot, observation);
  }
}

void RoomTimeouts::record_recovery(const pb::RoomRecord& record) {
  if (record.open_takes().empty()) return;
  const pb::TakeDescription& take = *record.open_takes().rbegin();
  // An interrupted take may have been stopped after an earlier recovery.
  if (take.song().frame_count() != 0 || (take.stop_sequence() != 0 && !take.is_interrupted()))
    return;
  const bool has_stop_segment = take.segments().rbegin()->sequence() == take.stop_sequence();
  const pb::Segment& segment = take.segments().rbegin()[has_stop_segment ? 1 : 0];
  if (segment.take_number() != 0)
    abandoned_take_ = {take.number(), record.state().sequence(), segment.start_tick()};
}

void RoomTimeouts::observe_stopped_take(const pb::RoomState& state, const pb::TakeDescription& take,
                                        const RoomSnapshot& snapshot,
                                        const Observation& observation) {
  const Duration writable_time = observation.is_store_writable ? observation.elapsed : Duration();
  // A mixer can learn of the stop late, after a partition or as a new standby.
  const Duration missed_time = std::clamp<Duration>(
      observation.room_time - observation.elapsed - get_tick_start(protocol::get_stop_tick(take)),
      {}, store_writable_time_);
  StoppedTake& stopped = stopped_takes_[take.number()];
  stopped.writable_time += writable_time;
  for (const pb::Participant& participant : take.participants()) {
    const pb::Member* member = protocol::find_member(state, participant.member_id());
    const Duration silence =
        member == nullptr ? missed_time : seat_timers_.at(member->seat_index()).silence;
    const Tail new_tail{.grace_time = std::min(missed_time, silence)};
    Tail& tail = stopped.tails.try_emplace(participant.member_id(), new_tail).first->second;
    tail.grace_time += writable_time;
    // An outage of the stores does not hold up a member who is away anyway.
    if (!observation.is_store_writable && (member == nullptr || silence > Duration())) {
      tail.grace_time += std::clamp(protocol::kSealGracePeriod - kProgressTimeout - tail.grace_time,
                                    Duration(), observation.elapsed);
    }
    if (observation.is_primary) tail.overdue_primary_time += observation.elapsed;
    if (tail.grace_time < protocol::kSealGracePeriod) tail.overdue_primary_time = {};
    // A member who lost the seat to a timeout can still return with frames.
    tail.is_awaited = member != nullptr || may_be_capturing(participant);
    if (member == nullptr) continue;
    const RoomSnapshot::Seat& seat = snapshot.seats.at(member->seat_index());
    if (seat.join_sequence != member->join_sequence()) continue;
    if (!tail.saved_tick && seat.settled_sequence >= take.segments().rbegin()->sequence())
      tail.saved_tick = get_tick_at(observation.room_time);
    const bool is_saving = seat.saving_take_number && seat.saving_take_number <= take.number();
    const bool has_returned = seat.is_connected() && !std::exchange(tail.has_connected, true);
    if (is_saving || has_returned || (seat.is_connected() && seat.is_congested))
      tail.grace_time = std::min(tail.grace_time, protocol::kSealGracePeriod - kProgressTimeout);
  }
}

bool RoomTimeouts::needs_observation(const pb::TakeDescription& take, bool is_primary) const {
  if (take.stop_sequence() == 0 || take.is_sealing()) return false;
  const auto stopped = stopped_takes_.find(take.number());
  if (stopped == stopped_takes_.end()) return true;
  if (!is_primary && std::ranges::none_of(seat_timers_, &SeatTimer::is_connected)) return false;
  return std::ranges::any_of(stopped->second.tails, [](const auto& entry) {
    return entry.second.is_awaited && !entry.second.saved_tick;
  });
}

bool RoomTimeouts::is_quiet(const pb::RoomRecord& record, const Observation& period,
                            bool is_seal_queued) const {
  if (std::ranges::any_of(record.open_takes(), [&](const pb::TakeDescription& take) {
        return needs_observation(take, period.is_primary);
      }))
    return false;
  if (!period.is_primary) return true;
  RoomTimeouts later = *this;
  later.skip_observations(period.elapsed);
  return may_time_out() &&
         std::ranges::all_of(
             later.list_due_events(record, get_tick_at(period.room_time + period.elapsed)),
             [=](const pb::RoomEvent& event) { return is_seal_queued && is_seal_event(event); });
}

void RoomTimeouts::skip_observations(Duration elapsed) {
  store_writable_time_ += elapsed;
  for (auto& [number, stopped] : stopped_takes_) {
    stopped.writable_time += elapsed;
    for (auto& [member_id, tail] : stopped.tails) tail.grace_time += elapsed;
  }
  for (SeatTimer& timer : seat_timers_) {
    if (!timer.is_connected) timer.silence += elapsed;
  }
  if (std::ranges::none_of(seat_timers_, &SeatTimer::is_connected)) idle_time_ += elapsed;
}

pb::RoomTimers RoomTimeouts::export_timers() const {
  pb::RoomTimers timers;
  for (const SeatTimer& timer : seat_timers_) {
    pb::RoomTimers::Seat& seat = *timers.add_seats();
    seat.set_join_sequence(timer.join_sequence);
    seat.set_silence_ms(timer.silence / 1ms);
  }
  timers.set_idle_ms(idle_time_ / 1ms);
  timers.set_store_writable_ms(store_writable_time_ / 1ms);
  timers.set_observed_sequence(observed_sequence_);
  timers.set_abandoned_take_number(abandoned_take_.number);
  timers.set_abandoned_sequence(abandoned_take_.sequence);
  timers.set_abandoned_tick(abandoned_take_.tick);
  timers.set_interrupted_take_number(interrupted_take_number_);
  return timers;
}

void RoomTimeouts::import_timers(const pb::RoomTimers& timers) {
  for (int index = 0; index < timers.seats_size(); ++index) {
    seat_timers_.at(index) = {timers.seats(index).join_sequence(),
                              timers.seats(index).silence_ms() * 1ms};
  }
  idle_time_ = timers.idle_ms() * 1ms;
  store_writable_time_ = timers.store_writable_ms() * 1ms;
  observed_sequence_ = timers.observed_sequence();
  abandoned_take_ = {timers.abandoned_take_number(), timers.abandoned_sequence(),
                     timers.abandoned_tick()};
  interrupted_take_number_ = timers.interrupted_take_number();
}

bool RoomTimeouts::may_time_out() const { return primary_time_ >= kMinPrimaryTime; }

bool RoomTimeouts::is_seal_due(const pb::TakeDescription& take, Tick current_tick) const {
  const auto stopped = stopped_takes_.find(take.number());
  if (take.is_sealing() || stopped == stopped_takes_.end() ||
      current_tick < take.segments().rbegin()->start_tick())
    return false;
  return stopped->second.writable_time > kMaxTailTime ||
         std::ranges::all_of(stopped->second.tails, [&](const auto& entry) {
           const Tail& tail = entry.second;
           return tail.saved_tick || !tail.is_awaited ||
                  ((may_time_out() || tail.overdue_primary_time >= kMinPrimaryTime) &&
                   tail.grace_time >= protocol::kSealGracePeriod);
         });
}

pb::RoomEvent RoomTimeouts::make_seal_event(const pb::TakeDescription& take) const {
  pb::RoomEvent event = make_mixer_event(pb::COMMAND_SEAL_TAKE);
  event.mutable_command()->set_take_number(take.number());
  uint64_t bit = 1;
  for (const pb::Participant& participant : take.participants()) {
    if (!stopped_takes_.at(take.number()).tails.at(participant.member_id()).saved_tick)
      event.set_unsettled_participant_mask(event.unsettled_participant_mask() | bit);
    bit <<= 1;
  }
  return event;
}

std::optional<pb::RoomEvent> RoomTimeouts::get_due_stop(const pb::RoomRecord& record,
                                                        Tick current_tick) const {
  const pb::RoomState& state = record.state();
  const pb::TakeDescription* take = find_open_take(record, state.take_number());
  if (take == nullptr) return std::nullopt;
  pb::RoomEvent event = make_mixer_event(pb::COMMAND_STOP);
  event.mutable_command()->set_flag(take->number() == abandoned_take_.number ||
                                    take->number() == interrupted_take_number_);
  if (current_tick >
      take->segments(0).start_tick() + record.take_skipped_tick_count() + kMaxTakeTicks)
    return event;
  if (may_time_out() && idle_time_ >= timeouts_.abandoned_song &&
      !has_unobserved_activity(record) && !is_playing_to_end(state)) {
    event.mutable_command()->set_flag(true);
    return event;
  }
  const uint32_t frame_count = protocol::get_song_end(state.song());
  if (state.playback() == pb::PLAYBACK_PAUSED && state.resume_frame_index() >= frame_count)
    return event;
  if (state.playback() != pb::PLAYBACK_PLAYING ||
      current_tick + kSongEndNoticeTicks < get_tick_of_frame(state, frame_count))
    return std::nullopt;
  event.mutable_command()->set_frame_index(frame_count);
  return event;
}

std::vector<pb::RoomEvent> RoomTimeouts::list_due_events(const pb::RoomRecord& record,
                                                         Tick current_tick,
                                                         WallTime wall_time) const {
  std::vector<pb::RoomEvent> events;
  if (auto stop = get_due_stop(record, current_tick)) events.push_back(std::move(*stop));
  for (const pb::TakeDescription& take : record.open_takes()) {
    if (!is_seal_due(take, current_tick)) continue;
    events.push_back(make_seal_event(take));
  }
  std::ranges::move(list_invitation_expiries(record, current_tick, wall_time),
                    std::back_inserter(events));
  if (!may_time_out() || record.state().is_closed()) return events;
  for (const pb::Member& member : record.state().members()) {
    const SeatTimer& timer = seat_timers_.at(member.seat_index());
    if (timer.join_sequence != member.join_sequence() || timer.silence < timeouts_.member) continue;
    events.emplace_back(make_mixer_event(pb::COMMAND_LEAVE))
        .mutable_command()
        ->set_user_id(member.user_id());
  }
  if (record.state().members().empty() && idle_time_ >= protocol::kEmptyRoomTimeout &&
      !has_unobserved_activity(record) && record.state().take_number() == 0 &&
      record.invitations().empty()) {
    events.push_back(make_mixer_event(pb::COMMAND_CLOSE));
  }
  return events;
}

pb::TakeDescription RoomTimeouts::describe_take(pb::TakeDescription take) const {
  const auto stopped = stopped_takes_.find(take.number());
  for (pb::Participant& participant : *take.mutable_participants()) {
    const Tail tail = stopped == stopped_takes_.end()
                          ? Tail()
                          : stopped->second.tails.at(participant.member_id());
    if (tail.is_awaited && !tail.saved_tick) participant.set_is_complete(false);
    if (tail.saved_tick) end_capture(participant, *tail.saved_tick);
    // Only the primary that decided the seal is sure to have seen the last declaration.
    if (participant.has_settled_tick()) end_capture(participant, participant.settled_tick());
    participant.clear_settled_tick();
  }
  if (take.number() == abandoned_take_.number) take.set_abandoned_tick(abandoned_take_.tick);
  return take;
}

}  // namespace cuckoo::mixer
