#include "mixer/failover/primary_monitor.h"

#include "cluster/keys.h"
#include "mixer/failover/round_timing.h"
#include "mixer/realtime/failover_timing.h"

namespace cuckoo::mixer {
namespace {

constexpr Duration kRegisteredPrimaryTimeout = 5s;
/// A primary behind a partition has recorded by then that it has members, and a member who reaches
/// a standby has sent it a keepalive. A command must still apply within 2 s.
constexpr Duration kUnseenMemberTimeout = 1250ms;
constexpr Duration kSecondRankDelay = 750ms;
/// Two clocks that are each 100 ppm off drift apart by 4 ms in this time.
constexpr Duration kClockRefreshInterval = 20s;
/// Bounds the error of a room time that is read through a coordinator.
constexpr Duration kClockRefreshTimeout = cluster::RelayTransport::kRelayDelay + 10ms;

}  // namespace

void PrimaryMonitor::check_primary(protocol::Health own_health) {
  primary_silence_ = is_primary_silent() && !room_.has_connected_member()
                         ? primary_silence_ + kMaintenanceInterval
                         : Duration();
  if (snapshot_.beacon_silence > kClockRefreshInterval) refresh_clock();
  if (primary_silence_ > kBeaconTimeout || is_takeover_urgent(room_.get_state()))
    check_silent_primary();
  // Where there are members, they carry out the handover, to a standby that they can reach.
  // A snapshot of an earlier epoch has the health of the previous primary.
  const bool is_healthier = snapshot_.epoch == room_.get_epoch() &&
                            snapshot_.beacon_silence < kBeaconTimeout &&
                            snapshot_.empty_room_health < own_health.get_rank();
  healthier_time_ = is_healthier ? healthier_time_ + kMaintenanceInterval : Duration();
  // An older beacon may describe an outage that has since ended for the primary too.
  if (snapshot_.beacon_silence >= healthier_time_) return;
  Duration delay = is_first_standby(room_.get_state().placement()) ? Duration() : kSecondRankDelay;
  if (protocol::is_transient(snapshot_.empty_room_health) && !has_waiting_command())
    delay += 2 * kSlowTransferTimeout;
  if (healthier_time_ > delay) room_.take_over();
}

Future<Result<pb::Empty>> PrimaryMonitor::await_takeover(Duration timeout) {
  if (room_.is_primary()) return make_ready_future(Result(pb::Empty()));
  std::erase_if(takeover_waiters_,
                [](const auto& waiter) { return waiter.get_future().is_ready(); });
  const auto waiter = takeover_waiters_.emplace_back();
  room_.get_handle().record_waiting_command(context_.environment.scheduler.now() + timeout);
  context_.environment.scheduler.schedule_after(
      timeout, [waiter] { waiter.resolve(make_not_primary_error()); });
  return waiter.get_future();
}

void PrimaryMonitor::record_epoch_change() {
  primary_silence_ = healthier_time_ = {};
  if (!room_.is_primary()) return;
  for (const auto& waiter : std::exchange(takeover_waiters_, {})) waiter.resolve(pb::Empty());
}

bool PrimaryMonitor::has_waiting_command() const {
  return std::ranges::any_of(takeover_waiters_,
                             [](const auto& waiter) { return !waiter.get_future().is_ready(); });
}

bool PrimaryMonitor::is_first_standby(const pb::Placement& placement) const {
  return placement.mixers_size() > 1 && placement.mixers(1).id() == room_.get_own_id();
}

bool PrimaryMonitor::is_primary_silent() const {
  // Without etcd, the primary could not have recorded that it has members.
  return context_.directory.is_connected() && snapshot_.beacon_silence > 2 * kMaintenanceInterval;
}

bool PrimaryMonitor::is_takeover_urgent(const pb::RoomState& state) const {
  const pb::Placement& placement = state.placement();
  if (!is_primary_silent() || !has_waiting_command() || !room_.is_lost(placement.mixers(0)))
    return false;
  const bool is_next_in_rank = placement.mixers_size() < 3 || is_first_standby(placement) ||
                               room_.is_lost(placement.mixers(1));
  // A member who fell silent together with the primary may be behind the same partition.
  const auto has_left_earlier = [this](const pb::Member& member) {
    const RoomSnapshot::Seat& seat = snapshot_.seats.at(member.seat_index());
    return seat.join_sequence == member.join_sequence() &&
           seat.silence > snapshot_.beacon_silence + kConnectionTimeout;
  };
  const auto is_silent = [](const RoomSnapshot::Seat& seat) {
    return !seat.silence || *seat.silence > kUnseenMemberTimeout;
  };
  const bool have_all_vanished = snapshot_.beacon_silence > kUnseenMemberTimeout &&
                                 std::ranges::all_of(snapshot_.seats, is_silent);
  return is_next_in_rank &&
         (have_all_vanished || (!room_.has_connected_member() &&
                                std::ranges::all_of(state.members(), has_left_earlier)));
}

Detached PrimaryMonitor::refresh_clock() {
  Scheduler& scheduler = context_.environment.scheduler;
  const Time start_time = scheduler.now();
  const pb::Placement& placement = room_.get_state().placement();
  const auto primary = std::ranges::find(
      placement.mixers(), protocol::get_primary_id(room_.get_epoch()), &pb::MixerEndpoint::id);
  if (start_time < next_clock_refresh_time_ || primary == placement.mixers().end()) co_return;
  // Relayed calls have a rate limit, so the rooms of one primary must not ask at the same time.
  next_clock_refresh_time_ = start_time + kClockRefreshInterval / 2 +
                             from_seconds(to_seconds(kClockRefreshInterval / 2) *
                                          context_.environment.random.draw_fraction());
  const auto self = room_.shared_from_this();
  pb::RoomClockRequest request;
  request.set_room_id(room_.get_state().room_id());
  const auto clock = co_await context_.relay.call<pb::RoomClock>(primary->node_id(), request,
                                                                 kClockRefreshTimeout);
  if (clock && !room_.is_removed() && scheduler.now() - start_time <= kClockRefreshTimeout)
    room_.get_handle().refresh_clock(scheduler.now() - Duration(clock->room_time_ns()));
}

Detached PrimaryMonitor::check_silent_primary() {
  const Time now = context_.environment.scheduler.now();
  if (now < next_primary_check_time_) co_return;
  next_primary_check_time_ = now + kBeaconTimeout;
  const auto self = room_.shared_from_this();
  const protocol::Epoch initial_epoch = room_.get_epoch();
  const auto entry = co_await context_.environment.key_value_store.get(
      cluster::get_room_key(room_.get_state().room_id()));
  pb::RoomRecord stored;
  if (room_.is_removed() || room_.get_epoch() != initial_epoch || !entry ||
      !stored.ParseFromString(entry->value))
    co_return;
  if (entry->revision != 0 && stored.state().sequence() < room_.get_state().sequence()) co_return;
  const pb::Placement& placement = stored.state().placement();
  room_.on_replaced(placement);
  if (room_.is_removed() || room_.get_epoch() != initial_epoch) co_return;
  // Members who joined since the partition cannot open sessions until their events are known here.
  for (const pb::RoomEvent& event : stored.recent_events()) {
    if (event.sequence() == room_.get_state().sequence() + 1 &&
        event.sequence() <= stored.fixed_sequence())
      room_.adopt_event(event);
  }
  if (room_.is_removed()) co_return;
  // The takeover that this mixer yielded to was never claimed.
  if (placement.mixers(0).id() == room_.get_own_id()) co_return room_.take_over();
  const bool has_primary_left = context_.peers.has_left(placement.mixers(0));
  if (placement.has_unseen_members() && !has_primary_left) co_return;
  const Duration timeout = has_primary_left ? kBeaconTimeout : kRegisteredPrimaryTimeout;
  const Duration rank_delay = is_first_standby(placement) ? Duration() : kRegisteredPrimaryTimeout;
  if (primary_silence_ <= timeout + rank_delay && !is_takeover_urgent(stored.state())) co_return;
  // While commits are slow, has_unseen_members can take longer than `timeout` to be recorded.
  const bool has_members = co_await check_primary_has_members(placement.mixers(0));
  if (has_members || room_.is_removed() || room_.get_epoch() != initial_epoch) co_return;
  if (primary_silence_ > timeout || is_takeover_urgent(stored.state())) room_.take_over();
}

Future<bool> PrimaryMonitor::check_primary_has_members(pb::MixerEndpoint primary) {
  pb::RoomStatusRequest request;
  request.set_room_id(room_.get_state().room_id());
  const auto status = co_await context_.relay.call<pb::RoomStatus>(primary.node_id(), request,
                                                                   kPrimaryStatusTimeout);
  co_return status&& std::ranges::any_of(status->members(),
                                         &pb::RoomStatus::MemberStatus::is_connected);
}

}  // namespace cuckoo::mixer
