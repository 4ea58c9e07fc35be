// What RoomController does on its timer.
#include "base/log.h"
#include "cluster/keys.h"
#include "mixer/commands/command_rules.h"
#include "mixer/realtime/failover_timing.h"
#include "mixer/room_controller.h"

namespace cuckoo::mixer {
namespace {

constexpr Duration kMaxActiveStandbySkipTime = 4s - kMaintenanceInterval;
/// For a room without a connected member.
constexpr Duration kMaxIdleSkipTime = 10s - kMaintenanceInterval;
/// Time for clients to open sessions with the target of a drain.
constexpr Duration kDrainPreparationTime = 750ms;
/// It is extended to this for a member who needs longer, as through a tunnel.
constexpr Duration kDrainSessionTimeout = 5s;
/// If the target has not taken over by then, another is chosen.
constexpr Duration kDrainHandoverTimeout = 4s;
/// A placement is kept until concurrent takeovers have settled and clients have opened sessions.
constexpr Duration kPlacementSettleTime = 750ms;
/// Rooms do not move to balance load while a failover settles, nor before a mixer that is cut
/// off from its members can have notified its peers.
constexpr Duration kMoveDelay = kConnectionTimeout + 1s;
constexpr uint32_t kMaxMoveDelayFactor = 3;
/// The silences of a member that count as an outage of its link.
constexpr Duration kMinOutage = 100ms;
constexpr Duration kMaxOutage = 10s;
/// The silences of a member that may have just begun to follow another mixer.
constexpr Duration kMinSwitchSilence = 50ms;
constexpr Duration kMaxSwitchSilence = 500ms;
/// A change of placement waits at most this long for a pause between commands.
constexpr Duration kMaxPlacementDeferral = 5s;
constexpr Duration kFirstStandbyTimeout = 3s;
/// Time for the members of a closed room to receive its last events.
constexpr Duration kCloseLinger = 1500ms;
/// Without members, the primary's silence is a standby's only evidence.
constexpr Duration kBeaconTimeout = 1s;
/// Time for a mixer that was isolated to read the room's record.
constexpr Duration kFenceDuration = 2 * kBeaconTimeout;
/// After the loss of etcd. Placing a room again interrupts its mix, so a cut of under a second must
/// not cause it, but a command must still apply within 2 s.
constexpr Duration kIsolationReportDelay = 550ms;
constexpr Duration kRegisteredPrimaryTimeout = 5s;
/// A primary behind a partition has recorded by then that it has members, and a member who reaches
/// a standby has sent it a keepalive. A command must still apply within 2 s.
constexpr Duration kUnseenMemberTimeout = 1250ms;
/// A successor that this mixer does not hear can close the room without telling it.
constexpr Duration kDeletionCheckInterval = 5s;
constexpr Duration kSecondRankDelay = 750ms;
constexpr Duration kPrimaryStatusTimeout = 200ms;
/// Two clocks that are each 100 ppm off drift apart by 4 ms in this time.
constexpr Duration kClockRefreshInterval = 20s;
/// Bounds the error of a room time that is read through a coordinator.
constexpr Duration kClockRefreshTimeout = cluster::RelayTransport::kRelayDelay + 10ms;

}  // namespace

Detached RoomController::run_maintenance() {
  const auto self = shared_from_this();
  Scheduler& scheduler = context_.environment.scheduler;
  for (Time due_time = align_wakeup(scheduler.now() + kMaintenanceInterval, kMaintenanceStep);;) {
    const QuietRooms::Round round = co_await wait_for_round(due_time);
    if (is_removed_) co_return;
    timeouts_.skip_observations(round.skipped_time);
    const RoomHealth::Observation observation{
        kMaintenanceInterval, round.lateness, context_.directory.is_connected(),
        context_.take_writer.is_writable(get_state().room_id()),
        !context_.directory.is_connected(kMaintenanceInterval)};
    health_.record_observation(observation);
    if (observation.is_etcd_reachable && observation.is_renewal_overdue && !log_->is_idle())
      report_etcd_loss();
    due_time = get_next_round_time(scheduler.now());
    const bool had_connected_member = has_connected_member();
    co_await refresh_snapshot();
    if (is_removed_) co_return;
    timeouts_.record_observation(
        log_->get_record(), snapshot_,
        {kMaintenanceInterval, is_primary(), observation.is_store_writable, get_room_time()});
    take_links_.record_snapshot(log_->get_record(), snapshot_, get_tick_at(get_room_time()),
                                is_primary());
    if (take_links_.has_unexported_change())
      context_.unshared_link_room_ids.insert(get_state().room_id());
    placement_age_ += kMaintenanceInterval;
    update_fence();
    if (!is_primary()) {
      maintain_as_standby();
    } else if (had_connected_member && !has_connected_member()) {
      // The members may be following a mixer of which this one has not heard.
      log_->reclaim_record();
    } else {
      maintain_as_primary();
    }
  }
}

Detached RoomController::report_etcd_loss() {
  const auto self = shared_from_this();
  Scheduler& scheduler = context_.environment.scheduler;
  const Time due_time = context_.directory.get_connection_deadline();
  co_await scheduler.sleep_for(due_time - scheduler.now());
  if (is_removed_ || log_->is_idle() || context_.directory.is_connected()) co_return;
  // The interval is minimal, because the next round accounts for this time.
  health_.record_observation({1ns, scheduler.now() - due_time, false,
                              context_.take_writer.is_writable(get_state().room_id()), true});
  co_await refresh_snapshot();
}

Future<QuietRooms::Round> RoomController::wait_for_round(Time due_time) {
  const QuietState state{epoch_, get_state().sequence(), is_primary(),
                         snapshot_.sum_longest_gap_frames(), get_connected_seats(snapshot_)};
  if (state.matches_snapshot(snapshot_) && may_skip_rounds()) {
    const auto is_quiet = [this](Duration skipped_time) {
      return timeouts_.is_quiet(log_->get_record(), {skipped_time + kMaintenanceInterval,
                                                     is_primary(), true, get_room_time()});
    };
    const Duration active_time =
        is_primary() ? kMaxActivePrimarySkipTime : kMaxActiveStandbySkipTime;
    const bool is_idle = state.connected_seats.none() && is_quiet(kMaxIdleSkipTime);
    if (is_idle || is_quiet(active_time)) {
      return context_.quiet_rooms.skip_rounds(room_.get_thread(), room_.get_room(), state, due_time,
                                              is_idle ? kMaxIdleSkipTime : active_time);
    }
  }
  Scheduler& scheduler = context_.environment.scheduler;
  const Promise<QuietRooms::Round> round;
  scheduler.schedule_at(
      due_time, [round, due_time, &scheduler] { round.resolve({scheduler.now() - due_time}); });
  return round.get_future();
}

bool RoomController::may_skip_rounds() const {
  const pb::RoomRecord& record = log_->get_record();
  if (is_removed_ || is_draining() || !log_->is_idle() || !health_.is_stable() ||
      !has_reported_full_health_ || remaining_fence_time_ > Duration())
    return false;
  if (!is_primary()) return true;
  const auto needs_attention = [this](const pb::MixerEndpoint& endpoint) {
    return standby_sync_->is_behind(endpoint.id(), get_state().sequence()) ||
           standby_sync_->has_refused(endpoint.id());
  };
  // FormerClockGuard reads the snapshot.
  const auto may_be_singing = [this](const pb::RoomRecord::FormerClockRun& run) {
    return get_tick_at(get_room_time()) < run.end_tick();
  };
  return placement_age_ >= std::max(kPlacementSettleTime, get_move_delay()) &&
         !are_seats_deferred_ && !awaits_first_standby() &&
         std::ranges::none_of(record.former_clock_runs(), may_be_singing) &&
         window_saver_->has_saved_windows(record) && !is_probing_new_standbys_ &&
         member_lease_end_ == RoomTime() &&
         std::ranges::none_of(get_state().placement().mixers(), needs_attention);
}

Future<> RoomController::refresh_snapshot() {
  const auto self = shared_from_this();
  const protocol::Health as_primary = get_primary_health();
  const protocol::Health as_standby = get_standby_health();
  has_reported_full_health_ = as_primary == protocol::Health() && as_standby == protocol::Health();
  const RoomSnapshot snapshot = co_await room_.take_snapshot(as_primary, as_standby);
  snapshot_ = snapshot;
  snapshot_time_ = get_room_time();
  if (!is_removed_) set_epoch(snapshot_.epoch);
  update_counts();
  co_return Unit();
}

protocol::Health RoomController::get_primary_health() const {
  protocol::Health health = health_.get_primary_health(!log_->is_idle());
  health.is_draining = drain_time_ >= kDrainPreparationTime && !lacks_drain_target_;
  health.is_isolated = health.has_lost_etcd && context_.peers.is_isolated() &&
                       context_.environment.scheduler.now() - kIsolationReportDelay >
                           context_.directory.get_connection_deadline();
  return health;
}

protocol::Health RoomController::get_standby_health() const {
  protocol::Health health = health_.get_standby_health(has_waiting_command());
  // A primary without etcd can neither apply a command nor name a standby that has seats.
  const bool is_needed =
      has_waiting_command() &&
      (protocol::implies_etcd_loss(snapshot_.primary_health) ||
       context_.directory.find_node(get_state().placement().mixers(0).node_id()) == nullptr);
  // No other rank declines the rooms of a draining primary.
  health.is_draining = context_.is_draining || (!has_reserve() && !is_needed);
  return health;
}

bool RoomController::has_reserve() const {
  return context_.planner.has_reserve(room_.get_thread().get_index(), 1);
}

bool RoomController::is_settled() const { return placement_age_ >= kPlacementSettleTime; }

void RoomController::update_fence() {
  const bool was_fenced = remaining_fence_time_ > Duration();
  if ((was_fenced || !has_connected_member()) && context_.peers.is_isolated()) {
    remaining_fence_time_ = kFenceDuration;
  } else if (was_fenced) {
    remaining_fence_time_ -= kMaintenanceInterval;
  }
  if (was_fenced != (remaining_fence_time_ > Duration())) room_.set_fenced(!was_fenced);
}

bool RoomController::is_primary_silent() const {
  // Without etcd, the primary could not have recorded that it has members.
  return context_.directory.is_connected() && snapshot_.beacon_silence > 2 * kMaintenanceInterval;
}

void RoomController::maintain_as_standby() {
  primary_silence_ = is_primary_silent() && !has_connected_member()
                         ? primary_silence_ + kMaintenanceInterval
                         : Duration();
  if (snapshot_.beacon_silence > kClockRefreshInterval) refresh_clock();
  if (primary_silence_ > kBeaconTimeout || is_takeover_urgent(get_state())) check_silent_primary();
  // Where there are members, they carry out the handover, to a standby that they can reach.
  // A snapshot of an earlier epoch has the health of the previous primary.
  const bool is_healthier = snapshot_.epoch == epoch_ &&
                            snapshot_.beacon_silence < kBeaconTimeout &&
                            snapshot_.empty_room_health < get_standby_health().get_rank();
  healthier_time_ = is_healthier ? healthier_time_ + kMaintenanceInterval : Duration();
  // An older beacon may describe an outage that has since ended for the primary too.
  if (snapshot_.beacon_silence >= healthier_time_) return;
  Duration delay = is_first_standby(get_state().placement()) ? Duration() : kSecondRankDelay;
  if (protocol::is_transient(snapshot_.empty_room_health) && !has_waiting_command())
    delay += 2 * kSlowTransferTimeout;
  if (healthier_time_ > delay) take_over();
}

bool RoomController::has_waiting_command() const {
  return std::ranges::any_of(takeover_waiters_,
                             [](const auto& waiter) { return !waiter.get_future().is_ready(); });
}

bool RoomController::is_takeover_urgent(const pb::RoomState& state) const {
  const pb::Placement& placement = state.placement();
  if (!is_primary_silent() || !has_waiting_command() || !is_lost(placement.mixers(0))) return false;
  const bool is_next_in_rank =
      placement.mixers_size() < 3 || is_first_standby(placement) || is_lost(placement.mixers(1));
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
         (have_all_vanished ||
          (!has_connected_member() && std::ranges::all_of(state.members(), has_left_earlier)));
}

bool RoomController::is_first_standby(const pb::Placement& placement) const {
  return placement.mixers_size() > 1 && placement.mixers(1).id() == get_own_id();
}

void RoomController::maintain_as_primary() {
  // A coordinator places the room again when a member asks for it.
  if (awaits_first_standby() && placement_age_ >= kFirstStandbyTimeout) return remove_room();
  advance_drain();
  busy_log_time_ = log_->is_idle() ? Duration() : busy_log_time_ + kMaintenanceInterval;
  const pb::RoomRecord& record = log_->get_record();
  if (!is_established() || record.state().placement().epoch() != epoch_) return;
  mixer_loss_time_ =
      snapshot_.count_lost_mixers() > 0 ? mixer_loss_time_ + kMaintenanceInterval : Duration();
  if (mixer_loss_time_ >= kDeletionCheckInterval && context_.directory.is_connected()) {
    mixer_loss_time_ = {};
    check_record_deletion();
  }
  if (log_->is_idle()) sync_standbys();
  start_seals();
  const bool are_windows_saved = window_saver_->save_windows(record);
  if (record.state().is_closed() && record.open_takes().empty() && are_windows_saved) {
    closed_time_ += kMaintenanceInterval;
    if (log_->is_idle() && (closed_time_ >= kCloseLinger || !has_connected_member())) delete_room();
    return;
  }
  if (!awaits_members()) member_lease_end_ = {};
  // The stop of a song that is over surprises no member who is still with the former mixers.
  const bool is_song_over =
      get_state().playback() == pb::PLAYBACK_PLAYING &&
      get_tick_at(get_room_time()) >=
          get_tick_of_frame(get_state(), protocol::get_song_end(get_state().song()));
  if (member_lease_end_ == RoomTime() || is_song_over) propose_due_events();
  // Without etcd the directory is stale, and a new placement could not be committed anyway.
  if ((log_->is_idle() || busy_log_time_ >= kMaxPlacementDeferral) && !is_placement_pending_ &&
      context_.directory.is_connected() && is_settled()) {
    start_move_if_overloaded();
    update_placement();
  }
}

void RoomController::advance_drain() {
  if (drain_target_id_ != 0 && drain_time_ < kDrainPreparationTime && has_connected_member()) {
    check_drain_target_sessions();
    session_wait_time_ += kMaintenanceInterval;
    if (drain_target_lacks_session_ && session_wait_time_ < kDrainSessionTimeout &&
        drain_time_ + kMaintenanceInterval >= kDrainPreparationTime)
      return;
  }
  const bool awaits_member = drain_target_id_ != 0 && is_drain_target_new_ &&
                             drain_time_ < kDrainPreparationTime && has_member_in_outage();
  if (is_draining() && !awaits_member) drain_time_ += kMaintenanceInterval;
  if (is_moving_ && drain_time_ >= kDrainHandoverTimeout) {
    is_moving_ = false;
    drain_target_id_ = 0;
    drain_time_ = placement_age_ = {};
    update_reservation(get_state().placement());
  }
}

Detached RoomController::check_drain_target_sessions() {
  const auto self = shared_from_this();
  const auto& mixers = get_state().placement().mixers();
  const auto target = std::ranges::find(mixers, drain_target_id_, &pb::MixerEndpoint::id);
  if (target == mixers.end()) {
    // The placement that adds the target is still being committed.
    drain_target_lacks_session_ = is_placement_pending_;
    co_return;
  }
  pb::ConnectedMembersRequest request;
  request.set_room_id(get_state().room_id());
  const auto reply = co_await context_.relay.call<pb::ConnectedMembers>(target->node_id(), request,
                                                                        kPrimaryStatusTimeout);
  const auto is_missing = [&](uint32_t join_sequence) {
    return std::ranges::count(reply->join_sequences(), join_sequence) == 0;
  };
  drain_target_lacks_session_ =
      reply && std::ranges::any_of(list_connected_members().join_sequences(), is_missing);
}

bool RoomController::has_member_in_outage() const {
  return std::ranges::any_of(snapshot_.seats, [](const RoomSnapshot::Seat& seat) {
    return seat.silence > kMinOutage && seat.silence < kMaxOutage;
  });
}

bool RoomController::may_members_follow_lost_standby() const {
  return std::ranges::any_of(get_state().placement().mixers(),
                             std::bind_front(&RoomController::is_lost, this)) &&
         std::ranges::any_of(snapshot_.seats, [](const RoomSnapshot::Seat& seat) {
           return seat.silence > kMinSwitchSilence && seat.silence < kMaxSwitchSilence;
         });
}

Duration RoomController::get_move_delay() const {
  // Rooms that have changed their primary least often move first.
  return kMoveDelay * std::min(protocol::get_epoch_counter(epoch_) - 1, kMaxMoveDelayFactor);
}

void RoomController::start_move_if_overloaded() {
  if (are_seats_deferred_ && !is_draining()) {
    const size_t thread_index = room_.get_thread().get_index();
    const int seat_count = protocol::get_seat_price(get_state().settings());
    is_moving_ = !context_.planner.has_reserve(thread_index, count_unreserved_seats()) &&
                 context_.planner.has_peer_reserve(thread_index, seat_count);
    return update_reservation(get_state().placement());
  }
  // A room that has never changed its primary stays.
  const Duration delay = get_move_delay();
  if (is_draining() || delay == Duration() || placement_age_ < kMoveDelay ||
      reservation_.seat_count == 0 || has_member_in_outage())
    return;
  CapacityPlanner& planner = context_.planner;
  is_moving_ = planner.needs_urgent_move(reservation_.thread_index, reservation_.seat_count) ||
               (placement_age_ >= delay &&
                planner.try_start_move(reservation_.thread_index, reservation_.seat_count));
  update_reservation(get_state().placement());
}

void RoomController::propose_due_events() {
  const auto list_events = [this](const pb::RoomRecord& record) {
    return timeouts_.list_due_events(record, get_tick_at(get_room_time()));
  };
  // Each event is decided in its turn, because commands can be waiting before it.
  const auto proposal = [list_events](const pb::RoomRecord& record) -> Result<pb::RoomEvent> {
    const std::vector<pb::RoomEvent> events = list_events(record);
    if (events.empty()) return Error{ErrorCode::kNotFound, "no event is due any more"};
    return choose_due_event(record, events);
  };
  const size_t due_count = list_events(log_->get_record()).size();
  for (size_t index = pending_event_count_; index < due_count; ++index) {
    ++pending_event_count_;
    fence_keeper_->propose_event({proposal, std::identity()})
        .then([weak_room = weak_from_this()](const Result<pb::RoomEvent>&) {
          const auto room = weak_room.lock();
          if (!room) return;
          --room->pending_event_count_;
          if (!room->is_removed_ && room->is_primary()) room->start_seals();
        });
  }
}

void RoomController::propose_placement(const pb::RoomEvent& event) {
  is_placement_pending_ = true;
  auto proposal = [event, expected = get_state().placement()](
                      const pb::RoomRecord& record) -> Result<pb::RoomEvent> {
    if (is_same_placement(record.state().placement(), expected)) return event;
    return Error{ErrorCode::kConflict, "the placement has changed since the event was decided"};
  };
  log_->propose_event(std::move(proposal))
      .then([weak_room = weak_from_this()](const Result<pb::RoomEvent>&) {
        if (const auto room = weak_room.lock()) room->is_placement_pending_ = false;
      });
}

void RoomController::start_seals() {
  for (const pb::TakeDescription& take : log_->get_record().open_takes()) {
    if (take.is_sealing() && sealing_take_numbers_.insert(take.number()).second)
      seal_take(take_links_.describe_take(timeouts_.describe_take(take)));
  }
}

bool RoomController::is_suspect(const pb::MixerEndpoint& standby) const {
  return is_lost(standby) || standby_sync_->has_refused(standby.id());
}

std::optional<pb::Placement> RoomController::plan_placement() {
  const pb::RoomState& state = get_state();
  CapacityPlanner::StandbyRequest request{room_.get_thread().get_index(),
                                          protocol::get_seat_price(state.settings())};
  for (const pb::MixerEndpoint& endpoint : state.placement().mixers()) {
    if (endpoint.node_id() == context_.directory.get_self().id() ||
        context_.peers.has_left(endpoint) || standby_sync_->has_refused(endpoint.id()))
      continue;
    (is_suspect(endpoint) ? request.suspect : request.healthy).push_back(&endpoint);
  }
  // After a failover, a standby can be in this rack. It stays until the room has another one.
  const auto in_own_rack = std::ranges::find_if(request.healthy, [this](const auto* standby) {
    return context_.peers.is_excluded_by_rack(*standby);
  });
  if (in_own_rack != request.healthy.end() && request.healthy.size() > 1 &&
      !has_member_in_outage()) {
    request.suspect.push_back(*in_own_rack);
    request.healthy.erase(in_own_rack);
  }
  // A member who returns from an outage needs four round trips to reach a mixer that is new to it.
  request.keeps_first_standby = !request.healthy.empty() && has_member_in_outage();
  if (get_primary_health().has_lost_stores && !is_draining() && !request.healthy.empty()) {
    // The room needs a standby that accepts it, whatever the quotas.
    context_.planner.replace_full_standby(request);
    request.keeps_first_standby = true;
  }
  drain_target_id_ = 0;
  update_reservation(0);
  CapacityPlanner& planner = context_.planner;
  auto standbys = is_draining() ? planner.choose_drain_standbys(request) : std::nullopt;
  lacks_drain_target_ = is_draining() && !standbys;
  if (standbys && !standbys->empty()) drain_target_id_ = standbys->front()->id();
  if (!standbys) standbys = planner.choose_standbys(request);
  bool has_unseen_members = false;
  for (const pb::MixerEndpoint* standby : *standbys) {
    if (!has_endpoint(state.placement(), standby->id()))
      planner.record_new_standby(*standby, request.seat_count);
    has_unseen_members |= is_lost(*standby) && has_connected_member();
  }
  update_reservation(standbys->empty() ? 0 : standbys->front()->id());
  Endpoints& mixers = *standbys;
  mixers.insert(mixers.begin(), &room_.get_thread().get_endpoint());
  if (has_unseen_members == state.placement().has_unseen_members() &&
      std::ranges::equal(mixers, state.placement().mixers(), {}, &pb::MixerEndpoint::id,
                         &pb::MixerEndpoint::id))
    return std::nullopt;
  pb::Placement placement;
  placement.set_epoch(epoch_);
  placement.set_has_unseen_members(has_unseen_members);
  for (const pb::MixerEndpoint* endpoint : mixers) *placement.add_mixers() = *endpoint;
  return placement;
}

Detached RoomController::update_placement() {
  // A primary that has just stopped hearing its members is probably being replaced.
  if (is_probing_new_standbys_ || (has_connected_member() && !has_recent_member_packet()))
    co_return;
  if (may_members_follow_lost_standby()) co_return;
  const auto& mixers = get_state().placement().mixers();
  if (is_draining() && mixers.size() > 1 && mixers[1].id() == drain_target_id_ &&
      drain_time_ < kDrainHandoverTimeout)
    co_return;
  std::optional<pb::Placement> plan = plan_placement();
  if (drain_target_id_ != 0) {
    is_drain_target_new_ = !has_endpoint(get_state().placement(), drain_target_id_);
    drain_time_ = session_wait_time_ = {};
  }
  if (!plan) co_return;
  pb::RoomEvent event = make_mixer_event(pb::COMMAND_PLACE);
  const pb::Placement& placement = *event.mutable_placement() = std::move(*plan);

  // The peers' status can be older than a partition, so a new standby must answer now.
  const auto self = shared_from_this();
  const pb::Placement initial_placement = get_state().placement();
  is_probing_new_standbys_ = true;
  bool are_new_standbys_reachable = true;
  // So must the remaining one, if members are to lose a standby that works.
  const bool drops_healthy_standby =
      std::ranges::any_of(mixers, [&](const pb::MixerEndpoint& endpoint) {
        return !has_endpoint(placement, endpoint.id()) && !is_suspect(endpoint) &&
               !context_.peers.has_left(endpoint);
      });
  for (const pb::MixerEndpoint& endpoint : placement.mixers()) {
    if (endpoint.id() == get_own_id() ||
        (has_endpoint(initial_placement, endpoint.id()) && !drops_healthy_standby))
      continue;
    are_new_standbys_reachable &= co_await context_.peers.check_reachable(endpoint.node_id());
  }
  is_probing_new_standbys_ = false;
  if (are_new_standbys_reachable && !is_removed_ && epoch_ == placement.epoch() &&
      is_same_placement(get_state().placement(), initial_placement)) {
    propose_placement(event);
  }
}

Detached RoomController::seal_take(pb::TakeDescription take) {
  const std::weak_ptr<RoomController> room = weak_from_this();
  auto seal = context_.seal_queue.run_seal([room, &take, &writer = context_.take_writer] {
    const auto self = room.lock();
    return self && self->is_primary() ? writer.seal_take(take)
                                      : make_ready_future(Status(make_not_primary_error()));
  });
  const Status status = co_await seal;
  if (room.expired()) co_return;
  if (status) {
    RoomLog::Proposal proposal =
        [number = take.number()](const pb::RoomRecord& record) -> Result<pb::RoomEvent> {
      if (find_open_take(record, number) == nullptr)
        return Error{ErrorCode::kConflict, "the take is already finished"};
      pb::RoomEvent event = make_mixer_event(pb::COMMAND_FINISH_TAKE);
      event.mutable_command()->set_take_number(number);
      return event;
    };
    // If this fails, the take stays open and is sealed again, which changes nothing.
    [[maybe_unused]] const auto event = co_await log_->propose_event(std::move(proposal));
  } else {
    log_warning("sealing take {} failed and will be retried: {}",
                format_take_id({take.room_id(), take.number()}), status.error().message);
    co_await context_.environment.scheduler.sleep_for(1s);
  }
  if (!room.expired()) sealing_take_numbers_.erase(take.number());
}

Detached RoomController::delete_room() {
  const auto self = shared_from_this();
  const Status status = co_await log_->delete_record(context_.closed_room_lease);
  if (!status) co_return;
  pb::SyncRoomRequest request = make_sync_request();
  request.set_is_deleted(true);
  for (const pb::MixerEndpoint& endpoint : get_state().placement().mixers())
    standby_sync_->send_sync(get_state(), endpoint, request);
  remove_room();
}

Detached RoomController::refresh_clock() {
  Scheduler& scheduler = context_.environment.scheduler;
  const Time start_time = scheduler.now();
  const pb::Placement& placement = get_state().placement();
  const auto primary = std::ranges::find(placement.mixers(), protocol::get_primary_id(epoch_),
                                         &pb::MixerEndpoint::id);
  if (start_time < next_clock_refresh_time_ || primary == placement.mixers().end()) co_return;
  // Relayed calls have a rate limit, so the rooms of one primary must not ask at the same time.
  next_clock_refresh_time_ = start_time + kClockRefreshInterval / 2 +
                             from_seconds(to_seconds(kClockRefreshInterval / 2) *
                                          context_.environment.random.draw_fraction());
  const auto self = shared_from_this();
  pb::RoomClockRequest request;
  request.set_room_id(get_state().room_id());
  const auto clock = co_await context_.relay.call<pb::RoomClock>(primary->node_id(), request,
                                                                 kClockRefreshTimeout);
  if (clock && !is_removed_ && scheduler.now() - start_time <= kClockRefreshTimeout)
    room_.refresh_clock(scheduler.now() - Duration(clock->room_time_ns()));
}

Detached RoomController::check_silent_primary() {
  const Time now = context_.environment.scheduler.now();
  if (now < next_primary_check_time_) co_return;
  next_primary_check_time_ = now + kBeaconTimeout;
  const auto self = shared_from_this();
  const protocol::Epoch initial_epoch = epoch_;
  const auto entry = co_await context_.environment.key_value_store.get(
      cluster::get_room_key(get_state().room_id()));
  pb::RoomRecord stored;
  if (is_removed_ || epoch_ != initial_epoch || !entry || !stored.ParseFromString(entry->value))
    co_return;
  if (entry->revision != 0 && stored.state().sequence() < get_state().sequence()) co_return;
  const pb::Placement& placement = stored.state().placement();
  on_replaced(placement);
  if (is_removed_ || epoch_ != initial_epoch) co_return;
  // Members who joined since the partition cannot open sessions until their events are known here.
  for (const pb::RoomEvent& event : stored.recent_events()) {
    if (event.sequence() == get_state().sequence() + 1 &&
        event.sequence() <= stored.fixed_sequence())
      adopt_event(event);
  }
  if (is_removed_) co_return;
  // The takeover that this mixer yielded to was never claimed.
  if (placement.mixers(0).id() == get_own_id()) co_return take_over();
  const bool has_primary_left = context_.peers.has_left(placement.mixers(0));
  if (placement.has_unseen_members() && !has_primary_left) co_return;
  const Duration timeout = has_primary_left ? kBeaconTimeout : kRegisteredPrimaryTimeout;
  const Duration rank_delay = is_first_standby(placement) ? Duration() : kRegisteredPrimaryTimeout;
  if (primary_silence_ <= timeout + rank_delay && !is_takeover_urgent(stored.state())) co_return;
  // While commits are slow, has_unseen_members can take longer than `timeout` to be recorded.
  const bool has_members = co_await check_primary_has_members(placement.mixers(0));
  if (has_members || is_removed_ || epoch_ != initial_epoch) co_return;
  if (primary_silence_ > timeout || is_takeover_urgent(stored.state())) take_over();
}

Future<Status> RoomController::check_replacement() {
  if (is_removed_ || !is_primary() || !is_established()) co_return Status();
  const auto self = shared_from_this();
  const auto entry = co_await context_.environment.key_value_store.get(
      cluster::get_room_key(get_state().room_id()));
  if (!entry) co_return entry.error();
  pb::RoomRecord stored;
  if (is_removed_ || !stored.ParseFromString(entry->value)) co_return Status();
  // A record that is gone may have been closed by a later primary.
  if (entry->revision == 0 || stored.state().placement().epoch() > epoch_) {
    reload_record();
  } else if (stored.state().placement().epoch() == epoch_ &&
             std::exchange(remaining_fence_time_, {}) > Duration()) {
    room_.set_fenced(false);
  }
  co_return Status();
}

Future<bool> RoomController::check_primary_has_members(pb::MixerEndpoint primary) {
  pb::RoomStatusRequest request;
  request.set_room_id(get_state().room_id());
  const auto status = co_await context_.relay.call<pb::RoomStatus>(primary.node_id(), request,
                                                                   kPrimaryStatusTimeout);
  co_return status&& std::ranges::any_of(status->members(),
                                         &pb::RoomStatus::MemberStatus::is_connected);
}

}  // namespace cuckoo::mixer
