#include "coordinator/sharing/link_api.h"

#include <fmt/core.h>

#include "coordinator/older_coordinators.h"
#include "coordinator/sharing/saved_mix_api.h"
#include "store/client/annotation_writes.h"

namespace cuckoo::coordinator {
namespace {

constexpr int64_t kDefaultLinkSeconds = 24h / 1s;
constexpr int64_t kMaxLinkSeconds = 30 * 24h / 1s;

/// A link to a take that is recording would outlast the guest's removal from that take.
Status check_guest_link(const pb::RoomRecord& record, const pb::TicketClaims& ticket,
                        TakeId take_id) {
  if (ticket.invitation_id() == 0 || take_id.room_id != ticket.room_id())
    return Error{ErrorCode::kPermissionDenied,
                 "only a guest of the take's room may ask for a link"};
  if (take_id.number == record.state().take_number() || take_id.number > record.state().sequence())
    return Error{ErrorCode::kConflict, "the take has not been stopped"};
  return {};
}

Result<int64_t> choose_link_expiry(const api::NewLink& body, WallTime now) {
  if (body.is_permanent()) {
    if (!body.has_expires_in_s()) return kPermanentLinkExpiry;
    return Error{ErrorCode::kInvalidArgument, "a link with is_permanent has no expires_in_s"};
  }
  const Result<int64_t> seconds = check_range(
      "expires_in_s", body.has_expires_in_s() ? body.expires_in_s() : kDefaultLinkSeconds, 1,
      kMaxLinkSeconds);
  if (!seconds) return seconds.error();
  return to_unix_ms(now + *seconds * 1s);
}

std::optional<MemberId> find_singer(const api::Take& take, const std::string& user_id) {
  const auto& participants = take.description().participants();
  const auto singer = std::ranges::find(participants, user_id, &pb::Participant::user_id);
  if (user_id.empty() || singer == participants.end()) return std::nullopt;
  return singer->member_id();
}

api::Link sign_link(const Authenticator& authenticator, pb::LinkClaims claims,
                    std::optional<MemberId> member_id) {
  const std::string take_id = format_take_id({claims.room_id(), claims.take_number()});
  api::Link link;
  if (claims.expires_unix_ms() != kPermanentLinkExpiry)
    link.set_expires_unix_ms(claims.expires_unix_ms());
  link.set_token(authenticator.issue_link(claims));
  link.set_share_path(fmt::format("/share?take={}&token={}", take_id, link.token()));
  link.set_rendition_path(fmt::format("/v1/takes/{}/rendition?token={}", take_id, link.token()));
  link.set_mix_path(claims.is_limited_to_mix()
                        ? link.rendition_path()
                        : fmt::format("/v1/takes/{}/mix?token={}", take_id, link.token()));
  if (!member_id) return link;
  claims.set_member_id(*member_id);
  link.set_participant_token(authenticator.issue_link(claims));
  link.set_edit_path(fmt::format("{}#edit={}", link.share_path(), link.participant_token()));
  return link;
}

}  // namespace

void LinkApi::add_routes(ApiRouter& router) {
  const auto bind = [this](auto method) { return std::bind_front(method, this); };
  router.add_route({"POST", "/v1/takes/{take_id}/links", bind(&LinkApi::create_link)});
  router.add_route({"POST",
                    "/v1/member/takes/{take_id}/links",
                    bind(&LinkApi::create_link),
                    {},
                    Access::kTicket});
  router.add_route(
      {"GET", "/v1/takes/{take_id}/link", bind(&LinkApi::describe_link), {}, Access::kAnyLink});
  router.add_route({"POST", "/v1/takes/{take_id}/revocations", bind(&LinkApi::revoke_links)});
}

ApiReply LinkApi::create_link(ApiRequest request) {
  const auto body = request.parse_body<api::NewLink>();
  if (!body) co_return body.error();
  const Result<int64_t> expiry = choose_link_expiry(*body, environment_.scheduler.get_wall_time());
  if (!expiry) co_return expiry.error();
  if (request.ticket) {
    if (body->has_user_id())
      co_return Error{ErrorCode::kInvalidArgument, "user_id is only for the API key"};
    const Result<pb::RoomRecord> record = co_await member_reader_.read_room(*request.ticket);
    const Status status =
        record ? check_guest_link(*record, *request.ticket, request.take_id) : record.error();
    if (!status) co_return status.error();
  }
  const Result<api::Take> take = co_await reader_.get_take(request.take_id);
  if (!take) co_return take.error();
  if (request.ticket && take->description().stop_sequence() <= request.ticket->issued_sequence())
    co_return Error{ErrorCode::kPermissionDenied, "the take had ended before the guest came"};
  const std::optional<MemberId> member_id =
      find_singer(*take, request.ticket ? request.ticket->user_id() : body->user_id());
  if (body->has_user_id() && !member_id)
    co_return Error{ErrorCode::kInvalidArgument, "user_id names no singer of the take"};

  pb::LinkClaims claims;
  if (take->state() == api::TAKE_STATE_FINISHED) {
    const Result<store::LinkGeneration> generation =
        co_await store::confirm_link_generation(store_, request.take_id);
    if (!generation) co_return generation.error();
    claims.set_generation(generation->number);
    claims.set_generation_nonce(generation->nonce);
  }
  claims.set_room_id(request.take_id.room_id);
  claims.set_take_number(request.take_id.number);
  claims.set_expires_unix_ms(*expiry);
  claims.set_id(environment_.random() | 1);
  claims.set_is_limited_to_mix(body->is_limited_to_mix());
  co_return api::make_json_response(sign_link(authenticator_, claims, member_id), 201);
}

ApiReply LinkApi::describe_link(ApiRequest request) {
  const Result<SnapshotPointer> snapshot = co_await reader_.get_snapshot(request);
  if (!snapshot) co_return snapshot.error();
  const pb::LinkClaims& link = *request.link;
  api::LinkDescription description;
  description.set_is_limited_to_mix(link.is_limited_to_mix());
  if (link.expires_unix_ms() != kPermanentLinkExpiry)
    description.set_expires_unix_ms(link.expires_unix_ms());
  if (check_participant(link, (*snapshot)->take)) description.set_member_id(link.member_id());
  description.set_manifest_revision((*snapshot)->take.manifest_revision());
  *description.mutable_saved_mix() = make_saved_mix_view((*snapshot)->mix);
  co_return api::make_json_response(description);
}

ApiReply LinkApi::revoke_links(ApiRequest request) {
  const auto body = request.parse_body<api::Revocation>();
  if (!body) co_return body.error();
  if (body->has_token() == body->revokes_all()) {
    co_return Error{ErrorCode::kInvalidArgument,
                    "the body must have either a link's token, or revokes_all set to true"};
  }
  const TakeId take_id = request.take_id;
  std::function<Future<Status>()> write = [this, take_id] {
    return store::revoke_all_links(store_, take_id);
  };
  if (body->has_token()) {
    const Result<pb::LinkClaims> link = authenticator_.parse_link(body->token(), take_id);
    if (!link) co_return Error{ErrorCode::kInvalidArgument, link.error().message};
    write = [this, take_id, link] {
      return store::revoke_link(store_, take_id, link->generation(), link->id(),
                                link->generation_nonce());
    };
  }
  const Result<SnapshotPointer> snapshot = co_await reader_.get_snapshot(request);
  if (!snapshot) co_return snapshot.error();
  Status status = body->revokes_all() ? check_no_older_coordinator(directory_) : Status();
  if (status) status = co_await queue_.run_write(take_id, write);
  if (!status) co_return status.error();
  co_return api::make_json_response(pb::Empty());
}

}  // namespace cuckoo::coordinator
