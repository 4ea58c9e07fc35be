#pragma once

#include "base/ids.h"
#include "coordinator/http/authenticator.h"
#include "protocol/api/json.h"
#include "protocol/api/responses.h"
#include "protocol/api/target.h"

namespace cuckoo::coordinator {

struct TakeSnapshot;

inline constexpr size_t kMaxBodyBytes = 16 << 10;
inline constexpr size_t kMaxIdempotencyKeyBytes = 255;

/// These fail with kInvalidArgument and a message that contains `name`.
Status check_text_size(std::string_view name, std::string_view text, size_t max_bytes);
/// Also refuses text that is blank or has a control character.
Status check_display_text(std::string_view name, std::string_view text, size_t max_bytes);
Result<int64_t> check_range(std::string_view name, std::optional<int64_t> value, int64_t minimum,
                            int64_t maximum);

inline Error make_page_token_error() {
  return {ErrorCode::kInvalidArgument, "page_token is not from a page of this list"};
}

/// An authenticated request. The fields for the placeholders of the route's path are valid.
struct ApiRequest {
  http::Request http;
  std::map<std::string, std::string> query;
  std::string idempotency_key;
  std::optional<pb::TicketClaims> ticket;
  std::optional<pb::UploadClaims> upload_claims;
  std::optional<pb::InvitationClaims> invitation_claims;
  std::optional<pb::LinkClaims> link;
  /// Set if the take was read to check `link`. See TakeReader::get_snapshot().
  std::shared_ptr<const TakeSnapshot> take_snapshot;
  RoomId room_id = 0;  ///< Also set from a ticket or an invitation.
  TakeId take_id;
  uint32_t revision = 0;  ///< Of the take, from the query. 0 stands for the newest.
  MemberId member_id = 0;
  std::string user_id;
  std::string node_id;
  std::string song_id;
  Time arrival_time;

  /// Returns an empty string if the query parameter is absent.
  [[nodiscard]] std::string get_text(const std::string& name) const;
  /// The query parameter is required if `default_value` is empty.
  [[nodiscard]] Result<int64_t> get_integer(const std::string& name, int64_t minimum,
                                            int64_t maximum,
                                            std::optional<int64_t> default_value = {}) const;
  [[nodiscard]] Result<int64_t> get_page_limit() const {
    return get_integer("limit", 1, 1000, 100);
  }

  /// An empty body counts as an empty object.
  template <typename Body>
  Result<Body> parse_body() const {
    Body body;
    if (http.body.empty()) return body;
    const Status status = api::parse_json(http.body, api::UnknownFields::kReject, body);
    if (!status) return status.error();
    return body;
  }
};

using ApiReply = Future<Result<http::Response>>;

/// With kCommandTicket, the handler or the primary checks the expiry. kApiKeyOrLink refuses a link
/// that is limited to the mix.
enum class Access {
  kApiKey,
  kTicket,
  kCommandTicket,
  kApiKeyOrLink,
  kApiKeyOrAnyLink,
  kAnyLink,
  kUploadToken,
  kInvitation
};

struct Route {
  std::string method;
  /// Placeholders are {room_id}, {take_id}, {member_id}, {user_id}, {node_id} and {song_id}.
  std::string path;
  std::function<ApiReply(ApiRequest)> handler;
  /// Any other query parameter is an error, except a link's `token`.
  std::vector<std::string> query_names;
  Access access = Access::kApiKey;
  /// The handler reads the body through http::Request::body_reader.
  bool has_audio_body = false;
  /// The handler reads the room index or the event feed, so it runs on an indexer.
  bool needs_index = false;
  /// It does so before the stores have confirmed etcd too, and its answer says if it is stale.
  bool reports_staleness = false;
  /// As has_audio_body, for http::kLyricsContentType.
  bool has_lyrics_body = false;
  /// The handler evaluates If-Match, although the method is not GET.
  bool checks_preconditions = false;
};

}  // namespace cuckoo::coordinator
