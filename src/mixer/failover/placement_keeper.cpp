#include "mixer/failover/placement_keeper.h"

#include "mixer/commands/command_rules.h"

namespace cuckoo::mixer {
namespace {

/// A placement is kept until concurrent takeovers have settled and clients have opened sessions.
constexpr Duration kPlacementSettleTime = 750ms;
/// Rooms do not move to balance load while a failover settles, nor before a mixer that is cut
/// off from its members can have notified its peers.
constexpr Duration kMoveDelay = kConnectionTimeout + 1s;
constexpr uint32_t kMaxMoveDelayFactor = 3;
/// The silences of a member that may have just begun to follow another mixer.
constexpr Duration kMinSwitchSilence = 50ms;
constexpr Duration kMaxSwitchSilence = 500ms;
/// A change of placement waits at most this long for a pause between commands.
constexpr Duration kMaxPlacementDeferral = 5s;

}  // namespace

void PlacementKeeper::advance_timers() {
  if (handover_.advance_handover(is_placement_pending_)) {
    reset_age();
    seats_.update_reservation(room_.get_state().placement());
  }
  busy_log_time_ = room_.get_log().is_idle() ? Duration() : busy_log_time_ + kMaintenanceInterval;
}

void PlacementKeeper::review_placement() {
  // Without etcd the directory is stale, and a new placement could not be committed anyway.
  if ((room_.get_log().is_idle() || busy_log_time_ >= kMaxPlacementDeferral) &&
      !is_placement_pending_ && context_.directory.is_connected() && is_settled()) {
    start_move_if_overloaded();
    update_placement();
  }
}

pb::Placement PlacementKeeper::plan_claim(const pb::RoomState& state) const {
  const auto& mixers = state.placement().mixers();
  pb::Placement placement;
  placement.set_epoch(room_.get_epoch());
  *placement.add_mixers() = room_.get_thread().get_endpoint();
  // The former primary ranks last.
  for (int index = 1; index <= mixers.size() && placement.mixers_size() < 3; ++index) {
    const pb::MixerEndpoint& endpoint = mixers[index % mixers.size()];
    const bool is_silent =
        !room_.is_established() && std::ranges::count(silent_node_ids_, endpoint.node_id()) != 0;
    if (endpoint.node_id() != context_.directory.get_self().id() && !is_silent &&
        !context_.peers.has_left(endpoint)) {
      *placement.add_mixers() = endpoint;
    }
  }
  return placement;
}

bool PlacementKeeper::is_settled() const { return placement_age_ >= kPlacementSettleTime; }

bool PlacementKeeper::is_stable() const {
  return placement_age_ >= std::max(kPlacementSettleTime, get_move_delay()) &&
         !is_probing_new_standbys_;
}

Duration PlacementKeeper::get_move_delay() const {
  // Rooms that have changed their primary least often move first.
  return kMoveDelay *
         std::min(protocol::get_epoch_counter(room_.get_epoch()) - 1, kMaxMoveDelayFactor);
}

void PlacementKeeper::start_move_if_overloaded() {
  if (seats_.are_seats_deferred() && !handover_.is_draining()) {
    const size_t thread_index = room_.get_thread().get_index();
    const int seat_count = protocol::get_seat_price(room_.get_state().settings());
    handover_.set_moving(
        !context_.planner.has_reserve(thread_index, seats_.count_unreserved_seats()) &&
        context_.planner.has_peer_reserve(thread_index, seat_count));
    return seats_.update_reservation(room_.get_state().placement());
  }
  // A room that has never changed its primary stays.
  const CapacityPlanner::Reservation& reservation = seats_.get_reservation();
  const Duration delay = get_move_delay();
  if (handover_.is_draining() || delay == Duration() || placement_age_ < kMoveDelay ||
      reservation.seat_count == 0 || room_.has_member_in_outage())
    return;
  CapacityPlanner& planner = context_.planner;
  handover_.set_moving(
      planner.needs_urgent_move(reservation.thread_index, reservation.seat_count) ||
      (placement_age_ >= delay &&
       planner.try_start_move(reservation.thread_index, reservation.seat_count)));
  seats_.update_reservation(room_.get_state().placement());
}

bool PlacementKeeper::may_members_follow_lost_standby() const {
  return std::ranges::any_of(room_.get_state().placement().mixers(),
                             std::bind_front(&HostedRoom::is_lost, &room_)) &&
         std::ranges::any_of(room_.get_snapshot().seats, [](const RoomSnapshot::Seat& seat) {
           return seat.silence > kMinSwitchSilence && seat.silence < kMaxSwitchSilence;
         });
}

bool PlacementKeeper::is_suspect(const pb::MixerEndpoint& standby) const {
  return room_.is_lost(standby) || standby_sync_.has_refused(standby.id());
}

std::optional<pb::Placement> PlacementKeeper::plan_placement() {
  const pb::RoomState& state = room_.get_state();
  StandbyRequest request{room_.get_thread().get_index(),
                         protocol::get_seat_price(state.settings())};
  for (const pb::MixerEndpoint& endpoint : state.placement().mixers()) {
    if (endpoint.node_id() == context_.directory.get_self().id() ||
        context_.peers.has_left(endpoint) || standby_sync_.has_refused(endpoint.id()))
      continue;
    (is_suspect(endpoint) ? request.suspect : request.healthy).push_back(&endpoint);
  }
  // After a failover, a standby can be in this rack. It stays until the room has another one.
  const auto in_own_rack = std::ranges::find_if(request.healthy, [this](const auto* standby) {
    return context_.peers.is_excluded_by_rack(*standby);
  });
  if (in_own_rack != request.healthy.end() && request.healthy.size() > 1 &&
      !room_.has_member_in_outage()) {
    request.suspect.push_back(*in_own_rack);
    request.healthy.erase(in_own_rack);
  }
  // A member who returns from an outage needs four round trips to reach a mixer that is new to it.
  request.keeps_first_standby = !request.healthy.empty() && room_.has_member_in_outage();
  pb::Placement placement;
  placement.set_epoch(room_.get_epoch());
  if (health_reporter_.get_primary_health().has_lost_stores && !handover_.is_draining() &&
      !request.healthy.empty()) {
    // The room needs a standby that accepts it, whatever the quotas.
    context_.standby_selector.replace_full_standby(request);
    request.keeps_first_standby = true;
    placement.set_needs_full_standby(!context_.planner.has_peer_reserve(request.thread_index, 1));
  }
  handover_.set_target(0);
  seats_.update_reservation(0);
  StandbySelector& selector = context_.standby_selector;
  auto standbys = handover_.is_draining() ? selector.choose_drain_standbys(request) : std::nullopt;
  handover_.set_target(standbys && !standbys->empty() ? standbys->front()->id() : 0,
                       handover_.is_draining() && !standbys);
  if (!standbys) standbys = selector.choose_standbys(request);
  bool has_unseen_members = false;
  for (const pb::MixerEndpoint* standby : *standbys) {
    if (!has_endpoint(state.placement(), standby->id()))
      context_.planner.record_new_standby(*standby, request.seat_count);
    has_unseen_members |= room_.is_lost(*standby) && room_.has_connected_member();
  }
  seats_.update_reservation(standbys->empty() ? 0 : standbys->front()->id());
  Endpoints& mixers = *standbys;
  mixers.insert(mixers.begin(), &room_.get_thread().get_endpoint());
  if (has_unseen_members == state.placement().has_unseen_members() &&
      placement.needs_full_standby() == state.placement().needs_full_standby() &&
      std::ranges::equal(mixers, state.placement().mixers(), {}, &pb::MixerEndpoint::id,
                         &pb::MixerEndpoint::id))
    return std::nullopt;
  placement.set_has_unseen_members(has_unseen_members);
  for (const pb::MixerEndpoint* endpoint : mixers) *placement.add_mixers() = *endpoint;
  return placement;
}

Detached PlacementKeeper::update_placement() {
  // A primary that has just stopped hearing its members is probably being replaced.
  if (is_probing_new_standbys_ ||
      (room_.has_connected_member() && !room_.has_recent_member_packet()))
    co_return;
  if (may_members_follow_lost_standby() || handover_.awaits_target()) co_return;
  const auto& mixers = room_.get_state().placement().mixers();
  std::optional<pb::Placement> plan = plan_placement();
  handover_.start_preparation();
  if (!plan) co_return;
  pb::RoomEvent event = make_mixer_event(pb::COMMAND_PLACE);
  const pb::Placement& placement = *event.mutable_placement() = std::move(*plan);

  // The peers' status can be older than a partition, so a new standby must answer now.
  const auto self = room_.shared_from_this();
  const pb::Placement initial_placement = room_.get_state().placement();
  is_probing_new_standbys_ = true;
  bool are_new_standbys_reachable = true;
  // So must the remaining one, if members are to lose a standby that works.
  const bool drops_healthy_standby =
      std::ranges::any_of(mixers, [&](const pb::MixerEndpoint& endpoint) {
        return !has_endpoint(placement, endpoint.id()) && !is_suspect(endpoint) &&
               !context_.peers.has_left(endpoint);
      });
  for (const pb::MixerEndpoint& endpoint : placement.mixers()) {
    if (endpoint.id() == room_.get_own_id() ||
        (has_endpoint(initial_placement, endpoint.id()) && !drops_healthy_standby))
      continue;
    are_new_standbys_reachable &= co_await context_.peers.check_reachable(endpoint.node_id());
  }
  is_probing_new_standbys_ = false;
  if (are_new_standbys_reachable && !room_.is_removed() && room_.get_epoch() == placement.epoch() &&
      is_same_placement(room_.get_state().placement(), initial_placement)) {
    propose_placement(event);
  }
}

void PlacementKeeper::propose_placement(const pb::RoomEvent& event) {
  is_placement_pending_ = true;
  auto proposal = [event, expected = room_.get_state().placement()](
                      const pb::RoomRecord& record) -> Result<pb::RoomEvent> {
    if (is_same_placement(record.state().placement(), expected)) return event;
    return Error{ErrorCode::kConflict, "the placement has changed since the event was decided"};
  };
  room_.get_log()
      .propose_event(std::move(proposal))
      .then([this, weak_room = room_.weak_from_this()](const Result<pb::RoomEvent>&) {
        if (!weak_room.expired()) is_placement_pending_ = false;
      });
}

}  // namespace cuckoo::mixer
