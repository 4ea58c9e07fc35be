#include "mixer/realtime/room_ownership.h"

#include <algorithm>

namespace cuckoo::mixer {
namespace {

/// Bounds how far a client can push the epoch counter in one step.
constexpr uint32_t kMaxEpochStep = 8;
/// Two servers' monotonic clocks differ in rate by less than one part in this many.
constexpr int64_t kClockRateTolerance = 1000;
constexpr Duration kTwoHeartbeats = 2 * PeerTable::kHeartbeatInterval;
constexpr Duration kHandoverWarmUp = 120ms;
constexpr Duration kTakeoverCountTimeout = 20s;
/// Shorter than the notice period of a seek that another mixer announces.
constexpr Duration kUnclaimedMixTimeout = 250ms;
/// An announcement and a handshake take three round trips.
constexpr Duration kMaxSessionSetupTime = 600ms;

bool has_mixer(const RoomView& view, uint32_t mixer_id) {
  return std::ranges::find(view.mixers, mixer_id, &RoomView::Mixer::id) != view.mixers.end();
}

}  // namespace

int RoomOwnership::count_recent_takeovers(Time now) const {
  return now - epoch_change_time_ < kTakeoverCountTimeout ? recent_takeover_count_ : 0;
}

void RoomOwnership::raise_epoch(Time now, protocol::Epoch epoch) {
  if (epoch <= epoch_) return;
  if (epoch_ != 0) recent_takeover_count_ = count_recent_takeovers(now) + 1;
  // A former primary's clock is right, so a beacon that was held up must not move it.
  if (is_primary()) last_beacon_ = now;
  epoch_ = epoch;
  epoch_change_time_ = now;
  handover_time_.reset();
  is_primary_unheard_ = false;
  empty_room_health_ = protocol::HealthRank::kFull;
  is_beacon_urgent_ = is_primary();
  context_.has_urgent_beacons |= is_beacon_urgent_;
  context_.post_notice(Notice::Kind::kEpochChanged, room_id_);
}

void RoomOwnership::record_claim(Time now, const RoomView& view) {
  if (first_sequence_ == 0) {
    first_sequence_ = view.sequence;
    first_view_time_ = now;
  }
  claimed_epoch_ = view.epoch;
  is_abandoned_ = false;
  raise_epoch(now, view.epoch);
}

void RoomOwnership::adopt_control_epoch(Time now, protocol::Epoch epoch) {
  if (epoch > epoch_) is_abandoned_ = protocol::get_primary_id(epoch) == context_.own_id;
  raise_epoch(now, epoch);
}

bool RoomOwnership::is_plausible_successor(protocol::Epoch epoch) const {
  return epoch > epoch_ && protocol::get_epoch_counter(epoch - epoch_) <= kMaxEpochStep;
}

void RoomOwnership::follow_epoch(Time now, protocol::Epoch epoch, const RoomView& view) {
  if (is_plausible_successor(epoch) && has_mixer(view, protocol::get_primary_id(epoch)))
    raise_epoch(now, epoch);
}

void RoomOwnership::supersede_epoch(Time now, protocol::Epoch epoch) {
  if (is_primary() && is_plausible_successor(epoch))
    raise_epoch(now, protocol::make_epoch(protocol::get_epoch_counter(epoch) + 1, context_.own_id));
}

bool RoomOwnership::follow_beacon(Time arrival_time, const RoomBeacon& beacon,
                                  const RoomView& view) {
  follow_epoch(arrival_time, beacon.epoch, view);
  if (beacon.epoch != epoch_ || is_primary()) return false;
  is_primary_unheard_ = beacon.is_unheard;
  empty_room_health_ = beacon.empty_room_health;
  // Delay only makes the origin look later, so the origin moves later no faster than clocks drift.
  Time origin = arrival_time - beacon.room_time.time_since_epoch();
  if (last_beacon_)
    origin = std::min(origin, clock_origin_ + (arrival_time - *last_beacon_) / kClockRateTolerance);
  clock_origin_ = origin;
  last_beacon_ = arrival_time;
  return true;
}

void RoomOwnership::correct_clock(Time clock_origin) {
  if (!is_primary() && !last_beacon_) clock_origin_ = std::min(clock_origin_, clock_origin);
}

void RoomOwnership::take_over(Time now) {
  raise_epoch(now, protocol::make_epoch(protocol::get_epoch_counter(epoch_) + 1, context_.own_id));
}

void RoomOwnership::update_member_reachability(Time now, std::span<const ClientEvidence> clients) {
  is_abandoned_ = epoch_ != claimed_epoch_ &&
                  std::ranges::none_of(clients, [now](const ClientEvidence& client) {
                    return client.last_heard > now - kUnclaimedMixTimeout;
                  });
  const bool is_unheard = std::ranges::none_of(clients, [now](const ClientEvidence& client) {
    return client.is_streaming_at(now) && !client.alarm_start;
  });
  if (std::exchange(is_primary_unheard_, is_unheard) != is_unheard) {
    context_.has_urgent_beacons = is_beacon_urgent_ = true;
  }
}

std::optional<StandbyStatus> RoomOwnership::get_standby_status(Time now,
                                                               const RoomView& view) const {
  const uint32_t primary_id = protocol::get_primary_id(epoch_);
  StandbyStatus status{.epoch_age = now - epoch_change_time_,
                       .is_primary_unheard = is_primary_unheard_,
                       .is_primary_overloaded = context_.peers.is_overloaded(primary_id),
                       .is_saturated = context_.overload.is_saturated(),
                       .has_reserve = has_reserve_,
                       .recent_takeover_count = count_recent_takeovers(now)};
  // Clients do not follow a primary that a newer placement has dropped.
  status.primary_silence =
      has_mixer(view, primary_id) ? context_.peers.get_silence(now, primary_id) : 500ms;
  status.heartbeat_jitter = context_.peers.get_jitter(primary_id);
  status.heartbeat_resumption_time = context_.peers.get_resumption_time(primary_id);
  status.member_count = kMaxSeats - std::ranges::count(view.seats, 0, &RoomView::Seat::member_id);
  bool is_listed = false;
  for (const RoomView::Mixer& mixer : view.mixers) {
    is_listed |= mixer.id == context_.own_id;
    if (mixer.id == context_.own_id || mixer.id == primary_id) continue;
    const Duration silence = context_.peers.get_silence(now, mixer.id);
    status.is_other_standby_silent = silence >= kTwoHeartbeats;
    status.may_be_cut_off =
        status.is_other_standby_silent
            ? std::chrono::abs(silence - status.primary_silence) < kTwoHeartbeats
            : context_.peers.get_resumption_time(mixer.id) > now - kTwoHeartbeats;
    if (!is_listed && !status.is_other_standby_silent) status.is_next_in_rank = false;
  }
  return is_listed ? std::optional(status) : std::nullopt;
}

bool RoomOwnership::awaits_sessions(Time now, const RoomView& view,
                                    std::span<const ClientEvidence> clients) const {
  if (now - first_view_time_ > kMaxSessionSetupTime) return false;
  for (size_t index = 0; index < clients.size(); ++index) {
    const RoomView::Seat& seat = view.seats[index];
    if (seat.member_id != 0 && seat.join_sequence <= first_sequence_ && !clients[index].last_heard)
      return true;
  }
  return false;
}

bool RoomOwnership::evaluate_takeover(Time now, const RoomView& view, protocol::HealthRank health,
                                      std::span<const ClientEvidence> clients) {
  auto status = get_standby_status(now, view);
  // The second standby, which all members know, takes over instead.
  if (status && status->is_next_in_rank && view.mixers.size() > 2 &&
      !status->is_other_standby_silent && awaits_sessions(now, view, clients))
    return true;
  if (status) status->health = health;
  const TakeoverDecision decision =
      status ? decide_takeover(now, *status, clients) : TakeoverDecision::kIdle;
  if (decision == TakeoverDecision::kIdle) {
    handover_time_.reset();
  } else if (decision == TakeoverDecision::kTakeOver) {
    ++context_.counters.takeovers;
    take_over(now);
  } else if (handover_time_ && now >= *handover_time_) {
    ++context_.counters.handovers;
    take_over(now);
  } else if (!handover_time_ && decision == TakeoverDecision::kHandOver) {
    handover_time_ = now + kHandoverWarmUp;
  }
  return decision != TakeoverDecision::kIdle && !is_primary();
}

void RoomOwnership::queue_beacons(Time now, const RoomView& view, Duration deadline,
                                  bool is_periodic) {
  if (!is_primary() || (!is_periodic && !is_beacon_urgent_)) return;
  bool is_queued = true;
  for (const RoomView::Mixer& mixer : view.mixers) {
    is_queued &= context_.peers.queue_beacon(
        mixer.id,
        {room_id_, epoch_, to_room_time(now), deadline, is_primary_unheard_, empty_room_health_});
  }
  is_beacon_urgent_ &= !is_queued;
  context_.has_urgent_beacons |= is_beacon_urgent_;
}

}  // namespace cuckoo::mixer
