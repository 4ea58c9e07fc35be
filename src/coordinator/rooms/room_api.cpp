#include "coordinator/rooms/room_api.h"

#include <fmt/core.h>

#include "coordinator/http/api_views.h"
#include "protocol/announcement_log.h"
#include "protocol/packet_type.h"
#include "protocol/room_state.h"

namespace cuckoo::coordinator {
namespace {

// Per coordinator. A member's limit is well below the room's, so one member cannot use it up.
constexpr int kMemberJoinsPerSecond = 5;
constexpr int kMemberRoomReadsPerSecond = 2;
constexpr int kMemberCommandsPerSecond = 10;
constexpr int kRoomCommandsPerSecond = 30;
constexpr int kBurstSeconds = 2;

constexpr int64_t kMinSeats = 2;
constexpr int64_t kDefaultTicketSeconds = kDefaultTicketLifetime / 1s;
constexpr int64_t kMaxTicketSeconds = 7 * 24h / 1s;
/// Below the API client's hedge delay.
constexpr Duration kRoomStatusTimeout = 300ms;

/// Names the member who sent `request`, or the app's backend, within the room.
std::string get_issuer_key(const ApiRequest& request) {
  return format_room_id(request.room_id) + (request.ticket ? request.ticket->user_id() : "");
}

uint64_t derive_command_id(const ApiRequest& request) {
  const protocol::Key digest =
      protocol::compute_hmac(protocol::compute_sha256(as_byte_span(request.idempotency_key)),
                             "cuckoo command id 1", {as_byte_span(get_issuer_key(request))});
  uint64_t id = 0;
  for (const uint8_t byte : std::span(digest).first<sizeof(id)>()) id = id << 8 | byte;
  return id;
}

/// Returns 0 if the request has no Instance-Id header.
Result<uint64_t> read_instance_id(const ApiRequest& request, const pb::Command& command) {
  const std::string text = http::get_header(request.http.headers, "instance-id");
  // Room and instance ids have the same format.
  Result<uint64_t> instance_id = text.empty() ? 0 : parse_room_id(text);
  if (!instance_id)
    return Error{ErrorCode::kInvalidArgument, "Instance-Id must be 16 hexadecimal digits"};
  // A run of the app that has been replaced would otherwise unseat its successor.
  if (*instance_id == 0 && request.ticket && command.kind() == pb::COMMAND_LEAVE &&
      (command.user_id().empty() || command.user_id() == request.ticket->user_id())) {
    return Error{
        ErrorCode::kInvalidArgument,
        "a member's own leave needs the header Instance-Id, with the instance_id of its join"};
  }
  return instance_id;
}

/// The time from the client's first attempt to this one.
Result<int64_t> read_elapsed_ms(const ApiRequest& request) {
  const std::string text = http::get_header(request.http.headers, "elapsed-ms");
  return check_range("Elapsed-Ms", text.empty() ? 0 : api::parse_number<int64_t>(text), 0, 60'000);
}

Status check_command_kind(pb::CommandKind kind) {
  switch (kind) {
    case pb::COMMAND_UNSPECIFIED:
      return Error{ErrorCode::kInvalidArgument, "body.kind is required"};
    case pb::COMMAND_JOIN:
    case pb::COMMAND_PLACE:
    case pb::COMMAND_SEAL_TAKE:
    case pb::COMMAND_FINISH_TAKE:
    case pb::COMMAND_ERASE_USER:
    case pb::COMMAND_LIFT_FENCE:
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("body.kind {} is issued only by mixers", api::format_enum(kind))};
    case pb::COMMAND_INVITE:
      return Error{ErrorCode::kInvalidArgument,
                   "body.kind invite is issued by a POST to the room's invitations"};
    default:
      return {};
  }
}

Error make_rate_error(std::string_view what, int per_second) {
  return {ErrorCode::kRateLimited, fmt::format("{} are limited to {} a second", what, per_second)};
}

}  // namespace

RoomApi::RoomApi(Environment environment, const Authenticator& authenticator,
                 RoomAdmission& admission, RoomRouter& room_router, const RoomIndex& index,
                 const MixerMonitor& monitor, EventFeed& feed)
    : environment_(environment),
      authenticator_(authenticator),
      admission_(admission),
      room_router_(room_router),
      index_(index),
      monitor_(monitor),
      feed_(feed),
      member_join_limiter_(kMemberJoinsPerSecond, kMemberJoinsPerSecond * kBurstSeconds),
      member_read_limiter_(kMemberRoomReadsPerSecond, kMemberRoomReadsPerSecond * kBurstSeconds),
      member_command_limiter_(kMemberCommandsPerSecond, kMemberCommandsPerSecond * kBurstSeconds),
      room_command_limiter_(kRoomCommandsPerSecond, kRoomCommandsPerSecond * kBurstSeconds) {}

void RoomApi::add_routes(ApiRouter& router) {
  const auto bind = [this](auto method) { return std::bind_front(method, this); };
  router.add_route({"POST", "/v1/rooms", bind(&RoomApi::create_room)});
  router.add_route({.method = "GET",
                    .path = "/v1/rooms",
                    .handler = bind(&RoomApi::list_rooms),
                    .query_names = {"limit", "page_token", "primary"},
                    .needs_index = true});
  router.add_route({"GET", "/v1/rooms/{room_id}", bind(&RoomApi::get_room)});
  router.add_route({"POST", "/v1/rooms/{room_id}/tickets", bind(&RoomApi::create_ticket)});
  router.add_route({"POST", "/v1/rooms/{room_id}/commands", bind(&RoomApi::send_command)});
  router.add_route(
      {"GET", "/v1/member/room", bind(&RoomApi::get_member_room), {}, Access::kTicket});
  router.add_route(
      {"POST", "/v1/member/join", bind(&RoomApi::join_room), {}, Access::kCommandTicket});
  router.add_route(
      {"POST", "/v1/member/commands", bind(&RoomApi::send_command), {}, Access::kCommandTicket});
  router.add_route({.method = "GET",
                    .path = "/v1/events",
                    .handler = bind(&RoomApi::list_events),
                    .query_names = {"cursor", "limit", "wait_s"},
                    .needs_index = true});
}

ApiReply RoomApi::create_room(ApiRequest request) {
  const auto body = request.parse_body<api::NewRoom>();
  if (!body) co_return body.error();
  const Result<int64_t> seat_count = check_range(
      "seat_count", body->has_seat_count() ? body->seat_count() : kMaxSeats, kMinSeats, kMaxSeats);
  if (!seat_count) co_return seat_count.error();
  pb::RoomSettings settings;
  settings.set_seat_count(*seat_count);
  settings.set_preset(body->preset());
  settings.set_codec_profile(body->codec_profile());
  settings.set_only_hosts_command(body->only_hosts_command());
  const Result<int64_t> elapsed_ms = read_elapsed_ms(request);
  if (!elapsed_ms) co_return elapsed_ms.error();
  const auto state = co_await admission_.admit_room(settings, request.idempotency_key,
                                                    *elapsed_ms * 1ms, room_router_.has_backlog());
  if (!state) co_return state.error();
  co_return api::make_json_response(make_room_view(*state, true), 201);
}

ApiReply RoomApi::list_rooms(ApiRequest request) {
  const Result<int64_t> limit = request.get_page_limit();
  if (!limit) co_return limit.error();
  const std::string page_token = request.get_text("page_token");
  const Result<RoomId> first_room_id = page_token.empty() ? 0 : parse_room_id(page_token);
  if (!first_room_id) co_return make_page_token_error();
  const Status status = co_await index_.get_barrier().await_watch(IndexBarrier::Scope::kAllWrites);
  if (!status) co_return status.error();
  const std::string primary = request.get_text("primary");
  const auto& rooms = index_.get_rooms();
  api::RoomPage page;
  for (auto entry = rooms.lower_bound(*first_room_id); entry != rooms.end(); ++entry) {
    if (!primary.empty() && entry->second.primary_node_id != primary) continue;
    if (page.rooms_size() == *limit) {
      page.set_next_page_token(format_room_id(entry->first));
      break;
    }
    *page.add_rooms() =
        make_room_view(entry->second.parse_record().state(), monitor_.is_reachable(entry->second));
  }
  co_return api::make_negotiated_response(request.http, page);
}

ApiReply RoomApi::get_room(ApiRequest request) {
  // A primary that is cut off does not know of its successor, so only the record is authoritative.
  auto record_read = read_room_record(environment_.key_value_store, request.room_id);
  auto status = co_await room_router_.get_room_status(request.room_id, kRoomStatusTimeout);
  if (status.has_error(ErrorCode::kNotFound)) co_return status.error();
  const auto room = co_await record_read;
  if (!room) co_return room.error();
  const pb::RoomState& state = room->record.state();
  if (!status || status->state().placement().epoch() < state.placement().epoch())
    co_return api::make_json_response(make_room_view(state, false));
  if (status->state().sequence() < state.sequence()) *status->mutable_state() = state;
  co_return api::make_json_response(make_room_view(*status));
}

ApiReply RoomApi::get_member_room(ApiRequest request) {
  if (!member_read_limiter_.try_consume(environment_.scheduler.now(), get_issuer_key(request)))
    co_return make_rate_error("a member's reads of the room", kMemberRoomReadsPerSecond);
  // Every page polls this, so it does not read etcd.
  const auto status =
      co_await room_router_.get_room_status(request.room_id, kRoomStatusTimeout, &*request.ticket);
  if (!status) co_return status.error();
  // During a rolling upgrade, the primary may not check the reader.
  if (protocol::find_member(status->state(), request.ticket->user_id()) == nullptr)
    co_return Error{ErrorCode::kPermissionDenied, "the ticket's user has no seat in the room"};
  co_return api::make_json_response(make_room_view(*status));
}

ApiReply RoomApi::create_ticket(ApiRequest request) {
  const auto body = request.parse_body<api::NewTicket>();
  if (!body) co_return body.error();
  pb::TicketClaims claims;
  claims.set_room_id(request.room_id);
  claims.set_user_id(body->user_id());
  claims.set_name(body->has_name() ? body->name() : body->user_id());
  claims.set_is_name_public(body->has_name());
  claims.set_role(body->has_role() ? body->role() : pb::ROLE_SINGER);
  Status status = check_text_size("user_id", claims.user_id(), protocol::kMaxUserIdBytes);
  if (status) status = check_text_size("name", claims.name(), protocol::kMaxNameBytes);
  if (!status) co_return status.error();
  const Result<int64_t> seconds = check_range(
      "expires_in_s", body->has_expires_in_s() ? body->expires_in_s() : kDefaultTicketSeconds, 1,
      kMaxTicketSeconds);
  if (!seconds) co_return seconds.error();

  // Not from the index: with a stale sequence, an earlier removal would revoke this ticket.
  const auto room = co_await read_room_record(environment_.key_value_store, request.room_id);
  if (!room) co_return room.error();
  if (room->record.state().is_closed()) co_return Error{ErrorCode::kConflict, "the room is closed"};
  claims.set_issued_sequence(room->record.state().sequence());
  claims.set_expires_unix_ms(to_unix_ms(environment_.scheduler.get_wall_time() + *seconds * 1s));
  api::Ticket ticket;
  ticket.set_ticket(authenticator_.issue_ticket(claims));
  ticket.set_expires_unix_ms(claims.expires_unix_ms());
  co_return api::make_json_response(ticket, 201);
}

ApiReply RoomApi::join_room(ApiRequest request) {
  const auto body = request.parse_body<pb::JoinRequest>();
  const Status expiry =
      protocol::check_ticket_expiry(*request.ticket, environment_.scheduler.get_wall_time());
  if (!expiry && !(body && body->is_resumption() &&
                   authenticator_.has_own_upload_token(request.http.headers, *request.ticket,
                                                       body->instance_id())))
    co_return expiry.error();
  if (!body) co_return body.error();
  if (body->instance_id() == 0) {
    co_return Error{ErrorCode::kInvalidArgument, "body.instance_id is required and must not be 0"};
  }
  if (body->protocol_version() != protocol::kProtocolVersion) {
    co_return Error{
        ErrorCode::kInvalidArgument,
        fmt::format("the client speaks wire protocol version {}, but this cluster "
                    "needs body.protocol_version {}; update the app",
                    std::max(body->protocol_version(), 1U), protocol::kProtocolVersion)};
  }
  const Result<int64_t> room_time_ns =
      check_range("room_time_ns", body->room_time_ns(), 0,
                  get_tick_start(std::numeric_limits<Tick>::max() / 2).time_since_epoch().count());
  if (!room_time_ns) co_return room_time_ns.error();
  const Result<int64_t> elapsed_ms = read_elapsed_ms(request);
  if (!elapsed_ms) co_return elapsed_ms.error();
  if (!member_join_limiter_.try_consume(environment_.scheduler.now(), get_issuer_key(request))) {
    co_return make_rate_error("a member's joins", kMemberJoinsPerSecond);
  }
  pb::RoomJoinRequest join;
  join.set_coordinator_unix_ms(to_unix_ms(environment_.scheduler.get_wall_time()));
  *join.mutable_claims() = *request.ticket;
  *join.mutable_join() = *body;
  join.set_is_ticket_expired(!expiry);
  // A later attempt has the body of the first.
  if (*room_time_ns != 0)
    join.mutable_join()->set_room_time_ns(*room_time_ns + Duration(*elapsed_ms * 1ms).count());
  if (http::get_header(request.http.headers, "requested-by-primary") == "true")
    join.mutable_join()->set_is_requested_by_primary(true);
  if (http::get_header(request.http.headers, "token-first") == "true")
    join.mutable_join()->set_requests_token_first(true);
  Result<pb::JoinGrant> grant = co_await room_router_.join_room(join, request.http.is_abandoned);
  if (!expiry && grant.has_error(ErrorCode::kNotFound)) co_return expiry.error();
  if (!grant) co_return grant.error();
  if (body->protocol_revision() == 0)
    std::ranges::for_each(*grant->mutable_recent_events(), protocol::backdate_mute);
  const WallTime clock_origin =
      environment_.scheduler.get_wall_time() - get_tick_start(grant->tick()).time_since_epoch();
  grant->set_upload_token(authenticator_.issue_upload_token(join.claims(), body->instance_id(),
                                                            clock_origin, grant->member().id()));
  co_return api::make_json_response(*grant);
}

Status RoomApi::limit_command_rate(const ApiRequest& request) {
  const Time now = environment_.scheduler.now();
  if (request.ticket && !member_command_limiter_.try_consume(now, get_issuer_key(request))) {
    return make_rate_error("a member's commands", kMemberCommandsPerSecond);
  }
  // The backend and the hosts have their own buckets, so that they can remove members who flood.
  const bool is_host = request.ticket && request.ticket->role() == pb::ROLE_HOST;
  const char* group = is_host ? "hosts" : request.ticket ? "members" : "backend";
  if (!room_command_limiter_.try_consume(now, format_room_id(request.room_id) + group)) {
    return make_rate_error("a room's commands", kRoomCommandsPerSecond);
  }
  return {};
}

ApiReply RoomApi::send_command(ApiRequest request) {
  auto command = request.parse_body<pb::Command>();
  if (!command) co_return command.error();
  const Result<uint64_t> instance_id = read_instance_id(request, *command);
  if (!instance_id) co_return instance_id.error();
  if (const Status status = check_command_kind(command->kind()); !status) co_return status.error();
  const Result<pb::RoomEvent> event = co_await submit_command(request, *command, *instance_id);
  if (!event) co_return event.error();
  co_return api::make_json_response(*event);
}

Future<Result<pb::RoomEvent>> RoomApi::submit_command(const ApiRequest& request,
                                                      pb::Command command, uint64_t instance_id) {
  if (const Status status = limit_command_rate(request); !status)
    return make_ready_future<Result<pb::RoomEvent>>(status.error());
  if (command.id() == 0) {
    command.set_id(
        (request.idempotency_key.empty() ? environment_.random() : derive_command_id(request)) | 1);
  }
  pb::RoomCommandRequest mixer_request;
  mixer_request.set_room_id(request.room_id);
  mixer_request.set_instance_id(instance_id);
  mixer_request.set_coordinator_unix_ms(to_unix_ms(environment_.scheduler.get_wall_time()));
  *mixer_request.mutable_command() = std::move(command);
  if (request.ticket) *mixer_request.mutable_issuer() = *request.ticket;
  // A page that closes sends its leave without waiting for the answer.
  const bool is_leave = mixer_request.command().kind() == pb::COMMAND_LEAVE;
  return room_router_.send_command(std::move(mixer_request),
                                   is_leave ? nullptr : request.http.is_abandoned);
}

ApiReply RoomApi::list_events(ApiRequest request) {
  const Result<int64_t> limit = request.get_page_limit();
  if (!limit) co_return limit.error();
  const Result<int64_t> wait_s = request.get_integer("wait_s", 0, 25, 0);
  if (!wait_s) co_return wait_s.error();
  const Result<api::EventPage> page =
      co_await feed_.read_events(request.get_text("cursor"), *limit, *wait_s * 1s);
  if (!page) co_return page.error();
  co_return api::make_json_response(*page);
}

}  // namespace cuckoo::coordinator
