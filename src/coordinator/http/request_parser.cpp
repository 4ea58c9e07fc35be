#include "coordinator/http/request_parser.h"

#include <fmt/format.h>

#include <algorithm>

#include "coordinator/songs/song_library.h"
#include "protocol/room_state.h"

namespace cuckoo::coordinator {
namespace {

template <typename T>
Status assign_result(Result<T> result, T& destination) {
  if (!result) return result.error();
  destination = std::move(*result);
  return {};
}

Status bind_placeholder(const std::string& name, const std::string& text, ApiRequest& request) {
  if (name == "{room_id}") return assign_result(parse_room_id(text), request.room_id);
  if (name == "{take_id}") return assign_result(parse_take_id(text), request.take_id);
  if (name == "{song_id}") return assign_result(parse_song_id(text), request.song_id);
  if (name == "{node_id}") request.node_id = text;
  if (name == "{user_id}") {
    request.user_id = text;
    return check_text_size("user_id", text, protocol::kMaxUserIdBytes);
  }
  if (name == "{member_id}") {
    const auto member_id = api::parse_number<MemberId>(text);
    if (!member_id) return Error{ErrorCode::kInvalidArgument, "member_id must be an integer"};
    request.member_id = *member_id;
  }
  return {};
}

Status check_query_names(const Route& route, ApiRequest& request) {
  if (request.link) {
    // Messengers and mail services append their own parameters to a link.
    std::erase_if(request.query, [&](const auto& entry) {
      return entry.first != "token" && std::ranges::count(route.query_names, entry.first) == 0;
    });
    return {};
  }
  for (const auto& [name, value] : request.query) {
    if (std::ranges::count(route.query_names, name) != 0) continue;
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("unknown query parameter {}; accepted: [{}]",
                             api::percent_encode(name), fmt::join(route.query_names, ", "))};
  }
  return {};
}

Status check_body_type(const Route& route, const http::Request& request) {
  const bool is_streamed = static_cast<bool>(request.body_reader);
  if (is_streamed == (route.has_audio_body || route.has_lyrics_body)) return {};
  std::string requirement = "not be an audio type, or that of lyrics";
  if (route.has_audio_body) requirement = "be an audio type, such as audio/wav";
  if (route.has_lyrics_body) requirement = fmt::format("be {}", http::kLyricsContentType);
  return Error{ErrorCode::kInvalidArgument, "Content-Type must " + requirement};
}

}  // namespace

Result<ApiRequest> RequestParser::parse_request(const Route& route,
                                                const std::vector<std::string>& segments,
                                                http::Request request, api::Target target) const {
  ApiRequest prepared{.http = std::move(request), .query = std::move(target.query)};
  prepared.arrival_time = scheduler_.now();
  Status status;
  for (size_t index = 0; index < segments.size() && status; ++index) {
    status = bind_placeholder(segments[index], target.segments[index], prepared);
  }
  const Status authentication = authenticate_request(route.access, prepared);
  if (!authentication) return authentication.error();
  if (status) status = check_query_names(route, prepared);
  if (status && prepared.query.contains("revision")) {
    const Result<int64_t> revision = prepared.get_integer("revision", 1, UINT32_MAX);
    if (!revision) return revision.error();
    prepared.revision = *revision;
  }
  if (status) status = check_body_type(route, prepared.http);
  if (status && !prepared.http.body.empty()) {
    status = check_text_size("the body", prepared.http.body, kMaxBodyBytes);
  }
  if (status && prepared.http.headers.contains("idempotency-key")) {
    prepared.idempotency_key = prepared.http.headers["idempotency-key"];
    status = check_text_size("Idempotency-Key", prepared.idempotency_key, kMaxIdempotencyKeyBytes);
  }
  if (!status) return status.error();
  return prepared;
}

Status RequestParser::authenticate_request(Access access, ApiRequest& request) const {
  if (access == Access::kAnyLink ||
      ((access == Access::kApiKeyOrLink || access == Access::kApiKeyOrAnyLink) &&
       request.query.contains("token"))) {
    Status status =
        assign_result(authenticator_.verify_link(request.get_text("token"), request.take_id),
                      request.link.emplace());
    if (status && access == Access::kApiKeyOrLink && request.link->is_limited_to_mix())
      return Error{ErrorCode::kPermissionDenied, "the link is limited to the mix"};
    return status;
  }
  if (access == Access::kUploadToken) {
    return assign_result(authenticator_.verify_upload_token(request.http.headers),
                         request.upload_claims.emplace());
  }
  if (access == Access::kInvitation) {
    const Status status = assign_result(authenticator_.verify_invitation(request.http.headers),
                                        request.invitation_claims.emplace());
    request.room_id = request.invitation_claims->room_id();
    return status;
  }
  if (access != Access::kTicket && access != Access::kCommandTicket)
    return authenticator_.verify_api_key(request.http.headers);
  Result<pb::TicketClaims> claims = authenticator_.verify_ticket(request.http.headers);
  if (!claims) return claims.error();
  if (access == Access::kTicket) {
    const Status status = protocol::check_ticket_expiry(*claims, scheduler_.get_wall_time());
    if (!status) return status;
  }
  request.room_id = claims->room_id();
  request.ticket = std::move(*claims);
  return {};
}

}  // namespace cuckoo::coordinator
