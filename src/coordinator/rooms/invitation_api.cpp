#include "coordinator/rooms/invitation_api.h"

#include <fmt/core.h>

#include "mixer/commands/invitations.h"
#include "protocol/room_state.h"

namespace cuckoo::coordinator {
namespace {

constexpr int64_t kDefaultInvitationSeconds = 24h / 1s;
constexpr int64_t kMaxInvitationSeconds = 7 * 24h / 1s;
constexpr int kInvitationUsesPerSecond = 2;
/// A full room's members each load the page twice.
constexpr int kInvitationUseBurst = 32;
constexpr int kMaxPreviousTickets = 16;

/// Returns those of `guest`'s previous tickets that are unexpired tickets of guests of `room_id`.
std::vector<pb::TicketClaims> parse_previous_tickets(const Authenticator& authenticator,
                                                     const api::NewGuest& guest, RoomId room_id,
                                                     WallTime now) {
  std::vector<pb::TicketClaims> tickets;
  for (const std::string& token : guest.previous_tickets()) {
    const Result<pb::TicketClaims> claims = authenticator.parse_ticket(token);
    if (claims && claims->room_id() == room_id && claims->invitation_id() != 0 &&
        protocol::check_ticket_expiry(*claims, now))
      tickets.push_back(*claims);
  }
  return tickets;
}

}  // namespace

InvitationApi::InvitationApi(Environment environment, const Authenticator& authenticator,
                             RoomApi& room_api, MemberReader& member_reader)
    : environment_(environment),
      authenticator_(authenticator),
      room_api_(room_api),
      member_reader_(member_reader),
      invitation_limiter_(kInvitationUsesPerSecond, kInvitationUseBurst) {}

void InvitationApi::add_routes(ApiRouter& router) {
  const auto bind = [this](auto method) { return std::bind_front(method, this); };
  for (const auto& [path, access] : {std::pair{"/v1/rooms/{room_id}/invitations", Access::kApiKey},
                                     {"/v1/member/invitations", Access::kTicket}}) {
    router.add_route({"POST", path, bind(&InvitationApi::create_invitation), {}, access});
    router.add_route({"GET", path, bind(&InvitationApi::list_invitations), {}, access});
  }
  router.add_route(
      {"GET", "/v1/invitation", bind(&InvitationApi::get_invitation), {}, Access::kInvitation});
  router.add_route({"POST",
                    "/v1/invitation/guests",
                    bind(&InvitationApi::create_guest),
                    {},
                    Access::kInvitation});
}

ApiReply InvitationApi::create_invitation(ApiRequest request) {
  const auto body = request.parse_body<pb::NewInvitation>();
  if (!body) co_return body.error();
  const Result<int64_t> seconds = check_range(
      "expires_in_s", body->has_expires_in_s() ? body->expires_in_s() : kDefaultInvitationSeconds,
      1, kMaxInvitationSeconds);
  if (!seconds) co_return seconds.error();
  pb::Command command;
  command.set_kind(pb::COMMAND_INVITE);
  command.mutable_new_invitation()->set_role(body->has_role() ? body->role() : pb::ROLE_SINGER);
  command.mutable_new_invitation()->set_expires_in_s(*seconds);
  const Result<pb::RoomEvent> event = co_await room_api_.submit_command(request, command);
  if (!event) co_return event.error();
  const Result<pb::RoomRecord> record = co_await read_record(request.room_id);
  if (record.has_error(ErrorCode::kUnavailable))
    co_return Error{ErrorCode::kUnknownOutcome, record.error().message};
  if (!record) co_return record.error();
  const pb::Invitation* invitation = mixer::find_invitation(*record, event->sequence());
  if (invitation == nullptr)
    co_return Error{ErrorCode::kConflict, "the invitation has already expired or been revoked"};
  co_return api::make_json_response(make_view(request.room_id, *invitation), 201);
}

ApiReply InvitationApi::list_invitations(ApiRequest request) {
  auto pending_record =
      request.ticket ? member_reader_.read_room(*request.ticket) : read_record(request.room_id);
  const Result<pb::RoomRecord> record = co_await pending_record;
  if (!record) co_return record.error();
  const int64_t unix_ms = to_unix_ms(environment_.scheduler.get_wall_time());
  const Status status =
      request.ticket ? mixer::check_inviter(*record, *request.ticket, unix_ms) : Status();
  if (!status) co_return status.error();
  api::InvitationList list;
  for (const pb::Invitation& invitation : record->invitations()) {
    const bool is_hidden = request.ticket && invitation.role() == pb::ROLE_HOST;
    if (!is_hidden && unix_ms < invitation.expires_unix_ms())
      *list.add_invitations() = make_view(request.room_id, invitation);
  }
  co_return api::make_json_response(list);
}

ApiReply InvitationApi::get_invitation(ApiRequest request) {
  const Result<pb::RoomRecord> record = co_await read_inviting_room(*request.invitation_claims);
  if (!record) co_return record.error();
  co_return api::make_json_response(
      make_view(request.room_id, request.invitation_claims->invitation()));
}

ApiReply InvitationApi::create_guest(ApiRequest request) {
  const auto body = request.parse_body<api::NewGuest>();
  if (!body) co_return body.error();
  const Status status = check_display_text("name", body->name(), protocol::kMaxNameBytes);
  if (!status) co_return status.error();
  if (body->previous_tickets_size() > kMaxPreviousTickets) {
    co_return Error{ErrorCode::kInvalidArgument,
                    fmt::format("previous_tickets must have at most {} entries, not {}",
                                kMaxPreviousTickets, body->previous_tickets_size())};
  }
  const Result<pb::RoomRecord> record = co_await read_inviting_room(*request.invitation_claims);
  if (!record) co_return record.error();
  const pb::Invitation& invitation = request.invitation_claims->invitation();
  const std::vector<pb::TicketClaims> previous_tickets = parse_previous_tickets(
      authenticator_, *body, request.room_id, environment_.scheduler.get_wall_time());
  const pb::TicketClaims* continued =
      mixer::find_continued_ticket(*record, previous_tickets, body->name(), invitation.role());
  pb::TicketClaims claims;
  claims.set_room_id(request.room_id);
  claims.set_user_id(continued != nullptr ? continued->user_id()
                                          : fmt::format("guest-{:016x}", environment_.random()));
  for (const std::string& user_id :
       mixer::find_muted_user_ids(*record, previous_tickets, invitation.role()))
    claims.add_muted_user_ids(user_id);
  claims.set_name(body->name());
  claims.set_is_name_public(true);
  claims.set_role(invitation.role());
  claims.set_invitation_id(invitation.id());
  claims.set_issued_sequence(record->state().sequence());
  // A guest who has a seat sings on after the invitation's expiry.
  claims.set_expires_unix_ms(invitation.expires_unix_ms() + kDefaultTicketLifetime / 1ms);
  api::Guest guest;
  guest.set_user_id(claims.user_id());
  guest.set_ticket(authenticator_.issue_ticket(claims));
  guest.set_expires_unix_ms(claims.expires_unix_ms());
  co_return api::make_json_response(guest, 201);
}

Future<Result<pb::RoomRecord>> InvitationApi::read_record(RoomId room_id) {
  auto room = co_await read_room_record(environment_.key_value_store, room_id);
  if (!room) co_return room.error();
  co_return std::move(room->record);
}

Future<Result<pb::RoomRecord>> InvitationApi::read_inviting_room(pb::InvitationClaims claims) {
  const std::string key = fmt::format("{} {}", claims.room_id(), claims.invitation().id());
  if (!invitation_limiter_.try_consume(environment_.scheduler.now(), key)) {
    co_return Error{ErrorCode::kRateLimited,
                    fmt::format("the uses of an invitation are limited to {} a second",
                                kInvitationUsesPerSecond)};
  }
  Result<pb::RoomRecord> record = co_await read_record(claims.room_id());
  if (record.has_error(ErrorCode::kNotFound) || (record && record->state().is_closed()))
    co_return Error{ErrorCode::kNotFound, "the invitation's room has closed"};
  if (record && mixer::find_invitation(*record, claims.invitation().id()) == nullptr)
    co_return Error{ErrorCode::kPermissionDenied, "the invitation was revoked"};
  co_return std::move(record);
}

api::Invitation InvitationApi::make_view(RoomId room_id, const pb::Invitation& invitation) const {
  pb::InvitationClaims claims;
  claims.set_room_id(room_id);
  *claims.mutable_invitation() = invitation;
  api::Invitation view;
  view.set_invitation_id(invitation.id());
  view.set_room_id(room_id);
  view.set_role(invitation.role());
  view.set_expires_unix_ms(invitation.expires_unix_ms());
  view.set_token(authenticator_.issue_invitation(claims));
  // Browsers send no fragment, so the token stays out of proxies' logs.
  view.set_page_path("/room/#" + view.token());
  return view;
}

}  // namespace cuckoo::coordinator
