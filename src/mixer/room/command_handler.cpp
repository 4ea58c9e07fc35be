#include "mixer/room/command_handler.h"

#include "mixer/commands/command_rules.h"
#include "mixer/commands/record_erasure.h"
#include "mixer/commands/unsettled_captures.h"
#include "protocol/capture_proof.h"
#include "protocol/ticket.h"

namespace cuckoo::mixer {
namespace {

/// One node gives at most two of the four readings. So one fast clock does not advance the result,
/// and a slow one delays it only if it also dated the room's clock.
WallTime estimate_wall_time(const HostedRoom& room, const pb::RoomCommandRequest& request) {
  const Duration room_age = room.get_room_time().time_since_epoch();
  std::array<WallTime, 4> readings{
      room.get_context().environment.scheduler.get_wall_time(),
      WallTime(request.coordinator_unix_ms() * 1ms),
      WallTime(room.get_record().clock_origin_unix_ms() * 1ms) + room_age,
      WallTime(room.get_record().coordinator_clock_origin_unix_ms() * 1ms) + room_age};
  std::ranges::sort(readings);
  return readings[1];
}

}  // namespace

Future<Result<pb::RoomEvent>> CommandHandler::apply_command(pb::RoomCommandRequest request) {
  if (request.has_issuer() && room_.is_primary()) {
    const Status status =
        protocol::check_ticket_expiry(request.issuer(), estimate_wall_time(room_, request));
    if (!status) return make_ready_future<Result<pb::RoomEvent>>(status.error());
  }
  former_clock_guard_.record_request(room_.get_record(), request.issuer().user_id());
  if (timeout_proposer_.awaits_members() && request.command().kind() != pb::COMMAND_LEAVE) {
    return make_ready_future<Result<pb::RoomEvent>>(
        Error{ErrorCode::kUnavailable, "the room was placed again, and waits for its members"});
  }
  if (request.command().kind() == pb::COMMAND_ERASE_USER && !request.has_issuer()) {
    return room_.get_log().propose_event(
        [this, user_id = request.command().user_id()](const pb::RoomRecord& record) {
          return decide_erasure(record, user_id, room_.get_state().sequence(),
                                get_tick_at(room_.get_room_time()));
        });
  }
  if (const Status status = check_command_fields(request); !status)
    return make_ready_future<Result<pb::RoomEvent>>(status.error());
  pb::Command& command = *request.mutable_command();
  if (command.user_id().empty()) command.set_user_id(request.issuer().user_id());
  return propose_command(request);
}

Future<Result<pb::RoomEvent>> CommandHandler::propose_command(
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
      return former_clock_guard_.check_decision(record, room_.get_snapshot(),
                                                get_tick_at(room_.get_room_time()), decide(record));
    };
    return await_saved_windows(
        fence_keeper_.propose_event({decide_change, limit, command_id, is_from_member}));
  }
  const auto proposal = [this, decide, limit](const pb::RoomRecord& record) {
    return limit(check_capture_limit(
        record, get_tick_at(room_.get_room_time()),
        [&] { return window_saver_.has_saved_windows(record); }, decide(record)));
  };
  return room_.get_log().propose_event(proposal, command_id, is_from_member,
                                       request.cancels_join());
}

Future<Result<pb::RoomEvent>> CommandHandler::await_saved_windows(
    Future<Result<pb::RoomEvent>> outcome) {
  // From the command's arrival, so that slow stores do not make it miss its time limit.
  constexpr Duration kSaveTimeout = 700ms;
  constexpr Duration kMinSaveTimeout = 100ms;
  constexpr Duration kSavePollInterval = 5ms;
  const std::weak_ptr<HostedRoom> room = room_.weak_from_this();
  Scheduler& scheduler = context_.environment.scheduler;
  const Time start_time = scheduler.now();
  Result<pb::RoomEvent> event = co_await outcome;
  const Time deadline = std::max(start_time + kSaveTimeout, scheduler.now() + kMinSaveTimeout);
  while (event && !room.expired() && scheduler.now() < deadline) {
    const RoomId room_id = room_.get_state().room_id();
    const bool is_saved = window_saver_.save_windows(room_.get_record()) &&
                          !context_.take_writer.has_unsaved_description(room_id);
    if (is_saved || !context_.take_writer.is_writable(room_id)) break;
    co_await scheduler.sleep_for(kSavePollInterval);
  }
  co_return std::move(event);
}

Future<Result<pb::JoinGrant>> CommandHandler::join_member(pb::RoomJoinRequest request) {
  // The log owns the promise that this coroutine waits on, so owning the log would form a cycle.
  const std::weak_ptr<HostedRoom> room = room_.weak_from_this();
  former_clock_guard_.record_request(room_.get_record(), request.claims().user_id());
  if (replicator_.awaits_first_standby())
    co_return Error{ErrorCode::kUnavailable, "no standby holds the room yet"};
  if (seats_.are_seats_deferred() && !seats_.try_reserve_deferred_seats()) {
    if (const pb::Member* member =
            protocol::find_member(room_.get_state(), request.claims().user_id()))
      timeouts_.record_refused_join(*member);
    co_return Error{ErrorCode::kUnavailable, "the room lost its mixers, and waits for free seats"};
  }
  if (request.join().requests_token_first() && room_.is_primary() &&
      would_seat_singer(room_.get_record(), request)) {
    pb::JoinGrant grant;
    grant.mutable_state()->set_room_id(room_.get_state().room_id());
    grant.mutable_state()->set_sequence(room_.get_state().sequence());
    grant.mutable_state()->set_take_number(room_.get_state().take_number());
    grant.set_tick(get_tick_at(room_.get_room_time()));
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
  const Result<pb::RoomEvent> event = co_await fence_keeper_.propose_event(std::move(proposal));
  if (!event) co_return event.error();
  if (room.expired()) co_return make_not_primary_error();
  const pb::Member* member = protocol::find_member(room_.get_state(), request.claims().user_id());
  if (member == nullptr || member->join_sequence() != event->sequence()) {
    co_return Error{ErrorCode::kPermissionDenied,
                    "the member was removed or replaced while joining"};
  }
  pb::JoinGrant grant;
  *grant.mutable_state() = room_.get_state();
  *grant.mutable_member() = *member;
  grant.set_tick(get_tick_at(room_.get_room_time()));
  const uint32_t omitted_sequence =
      choose_omitted_sequence(room_.get_record(), member->join_sequence());
  for (const pb::RoomEvent& recent_event : room_.get_record().recent_events()) {
    if (request.join().is_resumption() && recent_event.sequence() != omitted_sequence)
      *grant.add_recent_events() = recent_event;
  }
  for (const pb::TakeDescription& take : room_.get_record().open_takes()) {
    std::string proof =
        protocol::sign_capture_proof(context_.options.cluster_secret, take, member->user_id());
    if (!proof.empty()) grant.add_capture_proofs(std::move(proof));
  }
  const protocol::Key member_key = protocol::derive_member_key(
      context_.options.cluster_secret, room_.get_state().room_id(), member->join_sequence());
  grant.set_member_key(member_key.data(), member_key.size());
  co_return grant;
}

}  // namespace cuckoo::mixer
