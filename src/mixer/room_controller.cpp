#include "mixer/room_controller.h"

#include "base/log.h"
#include "mixer/commands/command_rules.h"
#include "mixer/commands/record_erasure.h"
#include "mixer/commands/unsettled_captures.h"
#include "mixer/link_report.h"
#include "protocol/record_users.h"
#include "protocol/take_timeline.h"
#include "protocol/ticket.h"

namespace cuckoo::mixer {

RoomController::RoomController(MixerContext& context, ThreadHandle& thread, ArenaRecord record,
                               RoomTime room_time)
    : context_(context),
      snapshot_{.clock_origin = context.environment.scheduler.now() - room_time.time_since_epoch()},
      room_(context, thread, record->state(), snapshot_.clock_origin),
      log_(std::make_shared<RoomLog>(context.environment, *this, std::move(record),
                                     context.commit_estimate)),
      standby_sync_(std::make_shared<StandbySync>(context, get_own_id())) {}

void RoomController::start_as_standby(const pb::SyncRoomRequest& request) {
  timeouts_.import_timers(request.timers());
  member_lease_end_ = RoomTime(Duration(request.member_lease_end_ns()));
  room_.publish_record(log_->get_record());
  set_epoch(get_state().placement().epoch());
  run_maintenance();
}

Future<Result<pb::RoomState>> RoomController::start_as_primary(protocol::Epoch epoch,
                                                               cluster::Revision revision,
                                                               cluster::Transaction attachment) {
  const auto self = shared_from_this();
  // The mix thread learns of the room only after the commit, which another mixer may win.
  epoch_ = epoch;
  is_first_holder_ = get_state().members().empty() && log_->get_record().open_takes().empty();
  update_reservation(get_state().placement());
  run_maintenance();
  auto commit = log_->establish_record(revision, std::move(attachment));
  const Status status = co_await commit;
  if (!status) co_return status.error();
  co_return get_state();
}

void RoomController::remove_room() {
  if (std::exchange(is_removed_, true)) return;
  log_->close();
  room_.remove_room();
  room_.get_thread().remove_seats(get_state().settings().seat_count());
  context_.planner.replace_reservation(reservation_, {});
  update_counts();
  // run_maintenance() keeps this object alive until its next turn.
  context_.erase_room(get_state().room_id());
}

Future<Result<pb::RoomEvent>> RoomController::apply_command(pb::RoomCommandRequest request) {
  if (request.has_issuer() && is_primary()) {
    // One wrong clock, the coordinator's or this mixer's, must not refuse a valid ticket.
    const Status status = protocol::check_ticket_expiry(
        request.issuer(), std::min(context_.environment.scheduler.get_wall_time(),
                                   WallTime(request.coordinator_unix_ms() * 1ms)));
    if (!status) return make_ready_future<Result<pb::RoomEvent>>(status.error());
  }
  former_clock_guard_.record_request(log_->get_record(), request.issuer().user_id());
  if (awaits_members() && request.command().kind() != pb::COMMAND_LEAVE) {
    return make_ready_future<Result<pb::RoomEvent>>(
        Error{ErrorCode::kUnavailable, "the room was placed again, and waits for its members"});
  }
  if (request.command().kind() == pb::COMMAND_ERASE_USER && !request.has_issuer()) {
    return log_->propose_event([this, user_id = request.command().user_id()](
                                   const pb::RoomRecord& record) {
      return decide_erasure(record, user_id, get_state().sequence(), get_tick_at(get_room_time()));
    });
  }
  if (const Status status = check_command_fields(request); !status)
    return make_ready_future<Result<pb::RoomEvent>>(status.error());
  pb::Command& command = *request.mutable_command();
  if (command.user_id().empty()) command.set_user_id(request.issuer().user_id());
  return propose_command(request);
}

Future<Result<pb::RoomEvent>> RoomController::propose_command(
    const pb::RoomCommandRequest& request) {
  const uint64_t command_id = request.command().id();
  const bool is_from_member = request.has_issuer();
  const pb::CommandKind kind = request.command().kind();
  const auto decide = [request](const pb::RoomRecord& record) {
    return decide_command(record, request);
  };
  const auto limit = [this, is_from_member,
                      issuer = request.issuer()](Result<pb::RoomEvent> decision) {
    return limits_.limit_decision(context_.environment.scheduler.now(),
                                  is_from_member ? &issuer : nullptr, std::move(decision));
  };
  const bool may_change_window =
      kind == pb::COMMAND_SET_MUTED || kind == pb::COMMAND_REMOVE || kind == pb::COMMAND_LEAVE;
  if (may_change_window) {
    const auto decide_change = [this, decide](const pb::RoomRecord& record) {
      return former_clock_guard_.check_decision(record, snapshot_, get_tick_at(get_room_time()),
                                                decide(record));
    };
    return await_saved_windows(
        fence_keeper_->propose_event({decide_change, limit, command_id, is_from_member}));
  }
  const auto proposal = [this, decide, limit](const pb::RoomRecord& record) {
    return limit(check_capture_limit(
        record, get_tick_at(get_room_time()),
        [&] { return window_saver_->has_saved_windows(record); }, decide(record)));
  };
  return log_->propose_event(proposal, command_id, is_from_member, request.cancels_join());
}

Future<Result<pb::RoomEvent>> RoomController::await_saved_windows(
    Future<Result<pb::RoomEvent>> outcome) {
  // From the command's arrival, so that slow stores do not make it miss its time limit.
  constexpr Duration kSaveTimeout = 700ms;
  constexpr Duration kMinSaveTimeout = 100ms;
  constexpr Duration kSavePollInterval = 5ms;
  const std::weak_ptr<RoomController> room = weak_from_this();
  Scheduler& scheduler = context_.environment.scheduler;
  const Time start_time = scheduler.now();
  Result<pb::RoomEvent> event = co_await outcome;
  const Time deadline = std::max(start_time + kSaveTimeout, scheduler.now() + kMinSaveTimeout);
  while (event && !room.expired() && scheduler.now() < deadline) {
    const RoomId room_id = get_state().room_id();
    const bool is_saved = window_saver_->save_windows(log_->get_record()) &&
                          !context_.take_writer.has_unsaved_description(room_id);
    if (is_saved || !context_.take_writer.is_writable(room_id)) break;
    co_await scheduler.sleep_for(kSavePollInterval);
  }
  co_return std::move(event);
}

Future<Result<pb::JoinGrant>> RoomController::join_member(pb::RoomJoinRequest request) {
  // The log owns the promise that this coroutine waits on, so owning the log would form a cycle.
  const std::weak_ptr<RoomController> room = weak_from_this();
  former_clock_guard_.record_request(log_->get_record(), request.claims().user_id());
  if (awaits_first_standby())
    co_return Error{ErrorCode::kUnavailable, "no standby holds the room yet"};
  if (are_seats_deferred_ && !try_reserve_deferred_seats()) {
    if (const pb::Member* member = protocol::find_member(get_state(), request.claims().user_id()))
      timeouts_.record_refused_join(*member);
    co_return Error{ErrorCode::kUnavailable, "the room lost its mixers, and waits for free seats"};
  }
  if (request.join().requests_token_first() && is_primary() &&
      would_seat_singer(log_->get_record(), request)) {
    pb::JoinGrant grant;
    grant.mutable_state()->set_room_id(get_state().room_id());
    grant.mutable_state()->set_sequence(get_state().sequence());
    grant.mutable_state()->set_take_number(get_state().take_number());
    grant.set_tick(get_tick_at(get_room_time()));
    co_return grant;
  }
  FenceKeeper::Request proposal;
  proposal.decide = [request](const pb::RoomRecord& record) {
    return decide_join(record, request);
  };
  proposal.limit = [this, claims = request.claims()](Result<pb::RoomEvent> decision) {
    return limits_.limit_decision(context_.environment.scheduler.now(), &claims,
                                  std::move(decision));
  };
  const Result<pb::RoomEvent> event = co_await fence_keeper_->propose_event(std::move(proposal));
  if (!event) co_return event.error();
  if (room.expired()) co_return make_not_primary_error();
  const pb::Member* member = protocol::find_member(get_state(), request.claims().user_id());
  if (member == nullptr || member->join_sequence() != event->sequence()) {
    co_return Error{ErrorCode::kPermissionDenied,
                    "the member was removed or replaced while joining"};
  }
  pb::JoinGrant grant;
  *grant.mutable_state() = get_state();
  *grant.mutable_member() = *member;
  grant.set_tick(get_tick_at(get_room_time()));
  const uint32_t omitted_sequence =
      choose_omitted_sequence(log_->get_record(), member->join_sequence());
  for (const pb::RoomEvent& recent_event : log_->get_record().recent_events()) {
    if (request.join().is_resumption() && recent_event.sequence() != omitted_sequence)
      *grant.add_recent_events() = recent_event;
  }
  const protocol::Key member_key = protocol::derive_member_key(
      context_.options.cluster_secret, get_state().room_id(), member->join_sequence());
  grant.set_member_key(member_key.data(), member_key.size());
  co_return grant;
}

Future<Result<pb::Empty>> RoomController::await_takeover(Duration timeout) {
  if (is_primary()) return make_ready_future(Result(pb::Empty()));
  std::erase_if(takeover_waiters_,
                [](const auto& waiter) { return waiter.get_future().is_ready(); });
  const auto waiter = takeover_waiters_.emplace_back();
  room_.record_waiting_command(context_.environment.scheduler.now() + timeout);
  context_.environment.scheduler.schedule_after(
      timeout, [waiter] { waiter.resolve(make_not_primary_error()); });
  return waiter.get_future();
}

Result<pb::RoomStatus> RoomController::get_status() const {
  if (!is_primary()) return make_not_primary_error();
  pb::RoomStatus status;
  *status.mutable_state() = get_state();
  status.set_tick(get_tick_at(get_room_time()));
  status.set_deadline_us(static_cast<int32_t>(snapshot_.deadline / 1us));
  for (const pb::Member& member : get_state().members()) {
    pb::RoomStatus::MemberStatus& member_status = *status.add_members();
    member_status.set_member_id(member.id());
    const RoomSnapshot::Seat& seat = snapshot_.seats.at(member.seat_index());
    if (seat.join_sequence != member.join_sequence()) continue;
    // The snapshot of a hung thread is out of date.
    member_status.set_is_connected(seat.is_connected() && !room_.get_thread().is_hung());
    *member_status.mutable_link() = make_link_report(seat);
  }
  return status;
}

Duration RoomController::get_unfinished_take_age() const {
  const auto& takes = log_->get_record().open_takes();
  if (takes.empty() || takes[0].stop_sequence() == 0) return {};
  return std::max(Duration(), get_room_time() - get_tick_start(protocol::get_stop_tick(takes[0])));
}

void RoomController::receive_sync(const pb::SyncRoomRequest& request, ArenaRecord record) {
  if (request.is_deleted()) return remove_room();
  // The takeover of a mixer that was dropped must not take effect when it is a standby again.
  if (is_primary() && !has_recent_member_packet() &&
      record->state().sequence() > get_state().sequence() && log_->was_dropped(*record))
    return remove_room();
  // The request that set the room clock may have been held up for longer than this one.
  const Time clock_origin = context_.environment.scheduler.now() - Duration(request.room_time_ns());
  if (clock_origin < snapshot_.clock_origin - 1ms) room_.correct_clock(clock_origin);
  const auto self = shared_from_this();
  log_->adopt_record(std::move(record));
}

void RoomController::receive_notice(const Notice& notice) {
  if (!is_established()) return;
  const ByteSpan bytes = std::span(notice.bytes).first(notice.size);
  switch (notice.kind) {
    case Notice::Kind::kHello:
      return room_.answer_hello(get_state(), notice.source, bytes);
    case Notice::Kind::kRelayedAnnouncements:
      return adopt_announcements(bytes);
    case Notice::Kind::kRelayedMember:
      return room_.open_relay_session(get_state(), bytes);
    case Notice::Kind::kEpochChanged:
      refresh_snapshot();
  }
}

void RoomController::adopt_announcements(ByteSpan bytes) {
  pb::RoomEvent event;
  while (true) {
    const ByteSpan announcement = protocol::read_announcement(bytes, event);
    const auto is_signer = [&](const protocol::Key& secret) {
      return protocol::verify_announcement(secret, get_state().room_id(), announcement);
    };
    if (announcement.empty()) return;
    if (event.sequence() != get_state().sequence() + 1) continue;
    if (std::ranges::none_of(context_.options.list_secrets(), is_signer)) return;
    adopt_event(event);
  }
}

void RoomController::adopt_event(const pb::RoomEvent& event) {
  if (protocol::is_user_erased(event)) return;
  ArenaRecord record(log_->get_record());
  append_event(*record, event);
  log_->adopt_record(std::move(record));
}

std::optional<protocol::Epoch> RoomController::get_primary_epoch() const {
  return is_primary() ? std::optional(epoch_) : std::nullopt;
}

RoomTime RoomController::get_room_time() const {
  return RoomTime(context_.environment.scheduler.now() - snapshot_.clock_origin);
}

bool RoomController::has_recent_member_packet() const {
  return std::ranges::any_of(snapshot_.seats, &RoomSnapshot::Seat::has_recent_packet);
}

pb::Placement RoomController::plan_claim(const pb::RoomState& state) {
  const auto& mixers = state.placement().mixers();
  pb::Placement placement;
  placement.set_epoch(epoch_);
  *placement.add_mixers() = room_.get_thread().get_endpoint();
  // The former primary ranks last.
  for (int index = 1; index <= mixers.size() && placement.mixers_size() < 3; ++index) {
    const pb::MixerEndpoint& endpoint = mixers[index % mixers.size()];
    if (endpoint.node_id() != context_.directory.get_self().id() &&
        !context_.peers.has_left(endpoint)) {
      *placement.add_mixers() = endpoint;
    }
  }
  return placement;
}

bool RoomController::is_listed(const pb::Placement& placement) const {
  return has_endpoint(placement, get_own_id());
}

bool RoomController::drops_successor(const pb::Placement& placement) const {
  return !has_endpoint(placement, protocol::get_primary_id(epoch_));
}

bool RoomController::has_connected_member() const {
  return std::ranges::any_of(snapshot_.seats, &RoomSnapshot::Seat::is_connected);
}

pb::ConnectedMembers RoomController::list_connected_members() const {
  pb::ConnectedMembers members;
  for (const RoomSnapshot::Seat& seat : snapshot_.seats) {
    if (seat.is_connected()) members.add_join_sequences(seat.join_sequence);
  }
  return members;
}

bool RoomController::awaits_first_standby() const {
  return is_first_holder_ && is_established() && !standby_sync_->has_reached_standby() &&
         get_state().members().empty() && get_state().placement().mixers_size() > 1;
}

bool RoomController::awaits_members() const {
  return get_room_time() < member_lease_end_ &&
         std::ranges::any_of(
             get_state().members(),
             [this](const pb::Member& member) {
               return !snapshot_.seats.at(member.seat_index()).silence;
             });
}

void RoomController::set_epoch(protocol::Epoch epoch) {
  if (epoch <= epoch_) return;
  epoch_ = epoch;
  room_.raise_epoch(epoch);
  standby_sync_->clear_standbys();
  drain_target_id_ = 0;
  is_moving_ = are_seats_deferred_ = false;
  drain_time_ = placement_age_ = primary_silence_ = healthier_time_ = {};
  update_reservation(get_state().placement());
  if (!is_primary()) return;
  log_info("{} takes over room {} at epoch {}", context_.directory.get_self().id(),
           format_room_id(get_state().room_id()), protocol::get_epoch_counter(epoch));
  log_->reclaim_record();
  for (const auto& waiter : std::exchange(takeover_waiters_, {})) waiter.resolve(pb::Empty());
}

void RoomController::take_over() { set_epoch(protocol::make_next_epoch(epoch_, get_own_id())); }

void RoomController::update_reservation(const pb::Placement& placement) {
  update_reservation(placement.mixers_size() > 1 ? placement.mixers(1).id() : 0);
}

void RoomController::update_reservation(uint32_t first_standby_id) {
  CapacityPlanner::Reservation reservation;
  // Deferred seats count against the target of a handover, and once a member of the room's former
  // mixers has connected without a join.
  const bool uses_seats = !are_seats_deferred_ || is_draining() || has_connected_member();
  if (is_primary() && !get_state().is_closed() && uses_seats) {
    reservation = {room_.get_thread().get_index(), protocol::get_seat_price(get_state().settings()),
                   first_standby_id, is_moving_, drain_target_id_};
  }
  context_.planner.replace_reservation(reservation_, reservation);
  update_counts();
}

void RoomController::update_counts() {
  RoomCounts counts;
  if (!is_removed_) {
    const int member_count = get_state().members_size();
    counts = {is_primary(), is_primary() ? member_count : 0, member_count > 0,
              has_connected_member()};
  }
  context_.room_counts.replace_part(std::exchange(counts_, counts), counts);
}

int RoomController::count_unreserved_seats() const {
  return protocol::get_seat_price(get_state().settings()) - reservation_.seat_count;
}

bool RoomController::try_reserve_deferred_seats() {
  are_seats_deferred_ =
      !context_.planner.has_reserve(room_.get_thread().get_index(), count_unreserved_seats());
  update_reservation(get_state().placement());
  return !are_seats_deferred_;
}

void RoomController::on_record_changed(const pb::Placement& previous_placement) {
  const pb::Placement& placement = get_state().placement();
  room_.publish_record(log_->get_record());
  on_replaced(placement);
  if (is_removed_) return;
  update_reservation(placement);
  // The writer of a record passes it on, even if a successor is mixing already.
  if (protocol::get_primary_id(placement.epoch()) != get_own_id()) return;
  if (!is_same_placement(placement, previous_placement)) placement_age_ = {};
  for (const pb::TakeDescription& take : log_->get_record().open_takes())
    context_.take_writer.save_description(take);
  sync_standbys(previous_placement);
}

void RoomController::on_replaced(const pb::Placement& placement) {
  set_epoch(placement.epoch());
  if (!is_primary() && !is_listed(placement)) remove_room();
}

Future<> RoomController::probe_standbys(const pb::RoomState& state) {
  const auto self = shared_from_this();
  std::vector<Future<bool>> replies;
  for (const pb::MixerEndpoint& endpoint : state.placement().mixers()) {
    if (!is_unreachable(endpoint)) replies.push_back(standby_sync_->probe_standby(state, endpoint));
  }
  for (Future<bool>& reply : replies) co_await reply;
  // The snapshot can be older than a partition that the probes have revealed.
  if (!is_removed_ && has_lost_all_standbys()) co_await refresh_snapshot();
  co_return Unit();
}

bool RoomController::is_unreachable(const pb::MixerEndpoint& endpoint) const {
  // If no standby is asked, no successor can move a position. Coordinators may still reach them.
  return (is_lost(endpoint) && !has_lost_all_standbys()) ||
         standby_sync_->find_consent_error(endpoint.id());
}

bool RoomController::has_lost_all_standbys() const {
  const auto& mixers = get_state().placement().mixers();
  return mixers.size() > 1 &&
         std::ranges::all_of(mixers, [this](const pb::MixerEndpoint& endpoint) {
           return endpoint.id() == get_own_id() || is_lost(endpoint) ||
                  standby_sync_->find_consent_error(endpoint.id());
         });
}

bool RoomController::may_be_replaced() const {
  const auto knows_successor = [this](const pb::MixerEndpoint& endpoint) {
    return standby_sync_->find_consent_error(endpoint.id()) == ErrorCode::kConflict;
  };
  return std::ranges::any_of(get_state().placement().mixers(), knows_successor) ||
         (has_lost_all_standbys() && has_connected_member() && !has_recent_member_packet());
}

Future<bool> RoomController::request_veto(const pb::RoomRecord& record,
                                          cluster::Revision revision) {
  return standby_sync_->request_veto(record, revision, epoch_);
}

Future<bool> RoomController::request_consent(const pb::RoomRecord& record,
                                             cluster::Revision revision) {
  const bool is_rewrite_quicker_than_timeout = context_.commit_estimate.latency < 50ms;
  for (const pb::MixerEndpoint& endpoint : record.state().placement().mixers()) {
    if (is_rewrite_quicker_than_timeout && is_unreachable(endpoint) &&
        std::ranges::count(record.unasked_mixer_ids(), endpoint.id()) == 0)
      return make_ready_future(false);
  }
  return standby_sync_->request_consent(record, revision);
}

void RoomController::send_resignation(protocol::Epoch epoch) {
  standby_sync_->send_resignation(get_state(), epoch);
}

bool RoomController::is_lost(const pb::MixerEndpoint& endpoint) const {
  return std::ranges::count(snapshot_.lost_mixer_ids, endpoint.id()) > 0;
}

Result<pb::Empty> RoomController::handle_consent_request(const pb::ConsentRequest& request) {
  if (request.is_withdrawal()) {
    log_->withdraw_consent(request.revision());
    return pb::Empty();
  }
  const bool is_vetoed = request.revision() != 0 && request.revision() <= vetoed_revision_;
  if (request.epoch() < epoch_ || (is_vetoed && !request.is_veto()))
    return Error{ErrorCode::kConflict, "the room has a newer primary"};
  if (!request.is_veto()) {
    log_->record_consent(request.revision());
  } else if (log_->has_consented(request.revision()) ||
             get_state().sequence() >= request.sequence()) {
    return Error{ErrorCode::kPermissionDenied, "this standby has consented to that revision"};
  } else {
    vetoed_revision_ = std::max(vetoed_revision_, request.revision());
  }
  return pb::Empty();
}

pb::SyncRoomRequest RoomController::make_sync_request() const {
  pb::SyncRoomRequest request;
  request.set_record(log_->get_record().SerializeAsString());
  request.set_room_time_ns(get_room_time().time_since_epoch().count());
  request.set_member_lease_end_ns(member_lease_end_.time_since_epoch().count());
  *request.mutable_timers() = timeouts_.export_timers();
  return request;
}

void RoomController::sync_standbys(const pb::Placement& previous_placement) {
  const pb::RoomState& state = get_state();
  std::optional<pb::SyncRoomRequest> request;
  const auto send_sync = [&](const pb::MixerEndpoint& endpoint) {
    if (!request) request = make_sync_request();
    standby_sync_->send_sync(state, endpoint, *request);
  };
  for (const pb::MixerEndpoint& endpoint : state.placement().mixers()) {
    if (standby_sync_->is_behind(endpoint.id(), state.sequence())) send_sync(endpoint);
  }
  for (const pb::MixerEndpoint& endpoint : previous_placement.mixers()) {
    if (!has_endpoint(state.placement(), endpoint.id())) send_sync(endpoint);
  }
}

}  // namespace cuckoo::mixer
