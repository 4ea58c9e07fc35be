#include "mixer/realtime/room_ownership.h"

#include <algorithm>

#include "mixer/realtime/advertised_health.h"
#include "mixer/realtime/failover_timing.h"

namespace cuckoo::mixer {
namespace {

/// Bounds how far a client can push the epoch counter in one step.
constexpr uint32_t kMaxEpochStep = 8;
/// Shorter than the notice period of a seek that another mixer announces.
constexpr Duration kUnclaimedMixTimeout = 250ms;
/// Outlasts one lost periodic beacon.
constexpr Duration kBeaconLifetime = 600ms;
constexpr Duration kStandbyEvaluationInterval = 5ms;

bool has_mixer(const RoomView& view, uint32_t mixer_id) {
  return std::ranges::find(view.mixers, mixer_id, &RoomView::Mixer::id) != view.mixers.end();
}

/// True if a member may not have reached the primary yet, nor had time to confirm an alarm.
bool has_new_member(Time now, std::span<const ClientEvidence> clients) {
  return std::ranges::any_of(clients, [now](const ClientEvidence& client) {
    return client.first_heard > now - kMaxSessionSetupTime;
  });
}

}  // namespace

void RoomOwnership::raise_epoch(Time now, protocol::Epoch epoch) {
  if (epoch <= epoch_) return;
  // A former primary's clock is right, so a beacon that was held up must not move it.
  if (is_primary()) last_beacon_ = now;
  if (is_primary() && protocol::get_primary_id(epoch) != context_.own_id)
    tenures_.record_loss(now, primary_health_ == protocol::HealthRank::kDraining);
  epoch_ = epoch;
  epoch_change_time_ = now;
  // Another mixer's takeover ends no backup, because a new member may have reached only this one.
  if (is_primary()) action_ = StandbyAction::kIdle;
  empty_room_health_ = primary_health_ = protocol::HealthRank::kFull;
  request_beacon();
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

bool RoomOwnership::needs_member_report(Time now, protocol::Epoch epoch,
                                        const RoomView& view) const {
  const uint32_t mixer_id = protocol::get_primary_id(epoch);
  return !is_plausible_successor(epoch) || !has_mixer(view, mixer_id) ||
         context_.peers.get_silence(now, mixer_id) > kBackupTimeout;
}

bool RoomOwnership::hears_primary(Time now) const {
  return context_.peers.get_silence(now, protocol::get_primary_id(epoch_)) <= kBackupTimeout;
}

bool RoomOwnership::needs_relay(Time now, const ClientEvidence& client) const {
  const uint32_t primary_id = protocol::get_primary_id(epoch_);
  return hears_primary(now) && !is_backing_up() && !context_.peers.is_overloaded(primary_id) &&
         !client.is_alarm_explained_by(context_.peers.get_last_stall(primary_id));
}

protocol::HealthRank RoomOwnership::get_min_primary_health(Time now) const {
  const uint32_t primary_id = protocol::get_primary_id(epoch_);
  if (get_beacon_silence(now) > kBeaconLifetime || !hears_primary(now))
    return protocol::HealthRank::kDraining;
  const protocol::Health thread_health{.is_overloaded = context_.peers.is_overloaded(primary_id)};
  return std::min(primary_health_, thread_health.get_rank());
}

void RoomOwnership::set_primary_health(protocol::HealthRank health, bool has_members) {
  empty_room_health_ = has_members ? protocol::HealthRank::kFull : health;
  if (std::exchange(primary_health_, health) > health)
    is_beacon_urgent_ = context_.has_urgent_beacons = true;
}

void RoomOwnership::follow_epoch(Time now, protocol::Epoch epoch, const RoomView& view) {
  if (is_plausible_successor(epoch) && has_mixer(view, protocol::get_primary_id(epoch)))
    raise_epoch(now, epoch);
}

void RoomOwnership::supersede_epoch(Time now, protocol::Epoch epoch) {
  if (is_primary() && is_plausible_successor(epoch))
    raise_epoch(now, protocol::make_next_epoch(epoch, context_.own_id));
}

bool RoomOwnership::follow_beacon(Time arrival_time, const RoomBeacon& beacon,
                                  const RoomView& view) {
  follow_epoch(arrival_time, beacon.epoch, view);
  if (beacon.epoch != epoch_ || is_primary()) return false;
  empty_room_health_ = beacon.empty_room_health;
  primary_health_ = beacon.health;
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

void RoomOwnership::refresh_clock(Time now, Time clock_origin) {
  if (!is_primary() && get_beacon_silence(now) > kBeaconLifetime) clock_origin_ = clock_origin;
}

void RoomOwnership::update_member_reachability(Time now, std::span<const ClientEvidence> clients) {
  is_abandoned_ = epoch_ != claimed_epoch_ &&
                  std::ranges::none_of(clients, [now](const ClientEvidence& client) {
                    return client.last_heard > now - kUnclaimedMixTimeout;
                  });
}

std::optional<StandbyStatus> RoomOwnership::get_standby_status(Time now,
                                                               const RoomView& view) const {
  constexpr RoomId kTransferOrderCount = 64;
  const uint32_t primary_id = protocol::get_primary_id(epoch_);
  StandbyStatus status{
      .is_saturated = context_.overload.is_saturated(is_mixing(), !hears_primary(now)),
      .is_overloaded = context_.overload.was_just_overloaded(),
      .is_primary_overloaded = context_.peers.is_overloaded(primary_id),
      .is_unheard = context_.peers.is_unheard_by(primary_id),
      .backoff_level = tenures_.get_failure_count(now) + (context_.overload.lacks_cpu() ? 1 : 0),
      .command_wait =
          now < command_timeout_time_ ? std::optional(now - command_wait_start_) : std::nullopt,
      .member_count = kMaxSeats - std::ranges::count(view.seats, 0, &RoomView::Seat::member_id),
      .room_time = to_room_time(now),
      // Clients do not follow a primary that a newer placement has dropped.
      .primary_silence = has_mixer(view, primary_id) ? context_.peers.get_silence(now, primary_id)
                                                     : now - epoch_change_time_,
      .primary_stall = is_backing_up() ? PeerStall() : context_.peers.get_last_stall(primary_id),
      .epoch_age = now - epoch_change_time_,
      .transfer_order = static_cast<double>(room_id_ % kTransferOrderCount) / kTransferOrderCount};
  for (const RoomView::Mixer& mixer : view.mixers) {
    if (mixer.id == context_.own_id) return status;
    if (is_live_standby(now, mixer.id)) status.is_next_in_rank = false;
  }
  return std::nullopt;
}

bool RoomOwnership::is_live_standby(Time now, uint32_t mixer_id) const {
  return mixer_id != context_.own_id && mixer_id != protocol::get_primary_id(epoch_) &&
         context_.peers.get_silence(now, mixer_id) <= kBackupTimeout;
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

void RoomOwnership::run_due_evaluation(Time now, bool is_tick_due, const RoomView& view,
                                       std::span<const ClientEvidence> clients) {
  if (!is_tick_due && now < next_evaluation_time_) return;
  const bool continues = !is_primary() && evaluate_standby(now, is_tick_due, view, clients);
  next_evaluation_time_ = continues ? now + kStandbyEvaluationInterval : Time::max();
}

bool RoomOwnership::evaluate_standby(Time now, bool is_tick_due, const RoomView& view,
                                     std::span<const ClientEvidence> clients) {
  auto status = is_fenced_ ? std::nullopt : get_standby_status(now, view);
  StandbyAction action =
      status ? choose_standby_action(now, *status, clients) : StandbyAction::kIdle;
  // The other standby, which all members know, serves the room instead.
  if (action != StandbyAction::kIdle && awaits_sessions(now, view, clients) &&
      std::ranges::any_of(view.mixers, [&](const RoomView::Mixer& mixer) {
        return is_live_standby(now, mixer.id);
      }))
    action = StandbyAction::kWatch;
  // After a stall of this thread, the primary's silence is older than it looks, as is the timeline.
  if (status && get_beacon_silence(now) > 2 * kBeaconLifetime)
    status->primary_silence = get_beacon_silence(now);
  // A member who has only just joined is not alarmed yet, and keeps its backup.
  serves_all_members_ =
      (is_backing_up_all() && now - backup_request_time_ <= kMaxSessionSetupTime) ||
      (status && needs_backup_for_all(now, *status, clients));
  // Between two ticks, a primary with a later deadline would stop before it has sent the first.
  if (action == StandbyAction::kHandOver && is_mixing() && !is_tick_due) return true;
  if (action == StandbyAction::kTakeOver || action == StandbyAction::kHandOver) {
    ++(action == StandbyAction::kTakeOver ? context_.counters.takeovers
                                          : context_.counters.handovers);
    tenures_.record_takeover(now);
    raise_epoch(now, protocol::make_next_epoch(epoch_, context_.own_id));
    return false;
  }
  if (action == StandbyAction::kBackUp) {
    context_.counters.backups += !is_backing_up();
    backup_request_time_ = now;
  } else if (action != StandbyAction::kIdle && is_backing_up() && !status->is_overloaded &&
             (now - backup_request_time_ < kStreamTimeout || has_new_member(now, clients))) {
    // Members return to the primary one by one, and one that stalls again needs the backup at once.
    return true;
  }
  action_ = action;
  return action != StandbyAction::kIdle;
}

void RoomOwnership::queue_beacons(Time now, const RoomView& view, Duration deadline,
                                  const PositionHold& hold, bool is_periodic) {
  if (!is_primary() || (!is_periodic && !is_beacon_urgent_)) return;
  const protocol::HealthRank health =
      hold.is_overdue() ? std::min(primary_health_, get_stalled_health({}, true).get_rank())
                        : primary_health_;
  for (const RoomView::Mixer& mixer : view.mixers) {
    context_.peers.queue_beacon(
        mixer.id, {room_id_, epoch_, to_room_time(now), deadline, empty_room_health_, health,
                   hold.get_held_position(), hold.get_expired_position()});
  }
  is_beacon_urgent_ = false;
}

}  // namespace cuckoo::mixer
