#include "coordinator/http/api_router.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/log.h"
#include "coordinator/http/preconditions.h"
#include "coordinator/songs/song_library.h"
#include "protocol/room_state.h"

namespace cuckoo::coordinator {
namespace {

bool is_path_match(const std::vector<std::string>& pattern, const std::vector<std::string>& path) {
  return std::ranges::equal(pattern, path,
                            [](const std::string& expected, const std::string& text) {
                              return expected.starts_with('{') ? !text.empty() : expected == text;
                            });
}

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

/// Returns a replacement for the message of a server error, which can name nodes, their addresses
/// and their files. Returns null for the errors that describe the request.
const char* get_public_message(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kUnauthenticated:
    case ErrorCode::kPermissionDenied:
    case ErrorCode::kNotFound:
    case ErrorCode::kConflict:
    case ErrorCode::kRateLimited:
      return nullptr;
    case ErrorCode::kNoCapacity:
    case ErrorCode::kUnavailable:
      return "the service is temporarily unavailable; try again later";
    case ErrorCode::kUnknownOutcome:
      return "the request was not confirmed and may still take effect; try again later";
    case ErrorCode::kDataLoss:
      return "part of the take is unreadable";
    default:
      return "internal server error";
  }
}

/// Most failures of an unusable etcd reach the caller as those of a mixer or a store.
Error add_required_action(Error error, const std::string& action) {
  const bool is_outage = error.code == ErrorCode::kUnavailable ||
                         error.code == ErrorCode::kNoCapacity ||
                         error.code == ErrorCode::kUnknownOutcome;
  if (is_outage && error.message.find(action) == std::string::npos) error.message += "; " + action;
  return error;
}

}  // namespace

Status check_text_size(std::string_view name, std::string_view text, size_t max_bytes) {
  if (!text.empty() && text.size() <= max_bytes) return {};
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("{} must have 1 to {} bytes, not {}", name, max_bytes, text.size())};
}

Status check_display_text(std::string_view name, std::string_view text, size_t max_bytes) {
  if (Status status = check_text_size(name, text, max_bytes); !status) return status;
  const auto is_control = [](uint8_t byte) { return std::iscntrl(byte) != 0; };
  if (text.find_first_not_of(' ') != std::string_view::npos &&
      std::ranges::none_of(text, is_control))
    return {};
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("{} must not be blank or have a control character", name)};
}

std::string ApiRequest::get_text(const std::string& name) const {
  const auto entry = query.find(name);
  return entry == query.end() ? "" : entry->second;
}

Result<int64_t> ApiRequest::get_integer(const std::string& name, int64_t minimum, int64_t maximum,
                                        std::optional<int64_t> default_value) const {
  const auto value =
      query.contains(name) ? api::parse_number<int64_t>(get_text(name)) : default_value;
  return check_range(name, value, minimum, maximum);
}

Result<int64_t> check_range(std::string_view name, std::optional<int64_t> value, int64_t minimum,
                            int64_t maximum) {
  if (value && *value >= minimum && *value <= maximum) return *value;
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("{} must be an integer from {} to {}{}", name, minimum, maximum,
                           value ? fmt::format(", not {}", *value) : "")};
}

void ApiRouter::add_route(Route route) {
  std::vector<std::string> segments = api::parse_target(route.path)->segments;
  entries_.push_back({std::move(route), std::move(segments)});
}

Future<http::Response> ApiRouter::handle_request(http::Request request, api::Target target) {
  const std::string method = request.method == "HEAD" ? "GET" : request.method;
  std::vector<std::string_view> allowed_methods;
  for (Entry& entry : entries_) {
    if (!is_path_match(entry.segments, target.segments)) continue;
    if (entry.route.method == method) {
      return run_handler(entry, prepare_request(entry, std::move(request), std::move(target)));
    }
    allowed_methods.push_back(entry.route.method);
  }
  if (allowed_methods.empty()) {
    return make_ready_future(
        api::make_error_response({ErrorCode::kNotFound, "the API has no such path"}));
  }
  const std::string allowed = fmt::to_string(fmt::join(allowed_methods, ", "));
  http::Response response = api::make_error_response(
      {ErrorCode::kInvalidArgument, "this path accepts only the methods " + allowed});
  response.status = 405;
  response.headers["allow"] = allowed;
  return make_ready_future(std::move(response));
}

ApiReply ApiRouter::call_handler(const Route& route, ApiRequest request) {
  const bool needs_confirmation = route.needs_index && !route.reports_staleness;
  const bool is_read = request.http.method == "GET";
  Status status;
  if (needs_confirmation) status = co_await confirmation_.confirm_etcd();
  if (!status) co_return status.error();
  ApiReply reply =
      request.link ? link_server_(route, std::move(request)) : route.handler(std::move(request));
  Result<http::Response> response = co_await reply;
  // The handler can have been the first to reach a backup.
  if (needs_confirmation && response) status = co_await confirmation_.confirm_etcd();
  if (status) co_return std::move(response);
  co_return Error{is_read ? ErrorCode::kUnavailable : ErrorCode::kUnknownOutcome,
                  status.error().message};
}

Future<http::Response> ApiRouter::run_handler(Entry& entry, Result<ApiRequest> request) {
  const Time start_time = scheduler_.now();
  Result<http::Response> result;
  if (!request) {
    result = request.error();
  } else if (const Preconditions preconditions(request->http);
             auto refusal =
                 entry.route.checks_preconditions ? std::nullopt : preconditions.check_request()) {
    result = std::move(*refusal);
  } else {
    const bool has_api_key = !request->ticket && !request->upload_claims &&
                             !request->invitation_claims && !request->link;
    const auto forwarded =
        entry.route.needs_index && forwarder_ ? forwarder_(request->http) : std::nullopt;
    ApiReply reply = forwarded ? *forwarded : call_handler(entry.route, std::move(*request));
    result = co_await reply;
    if (!result) result = add_required_action(result.error(), etcd_guard_.get_refusal_reason());
    if (result) result = preconditions.check_response(std::move(*result));
    if (!result && !has_api_key) result = redact_error(entry, result.error());
  }
  // The client confirms a spool log's expiry by it, and a proxy can strip the Date header.
  std::optional<int64_t> server_unix_ms;
  if (entry.route.access == Access::kUploadToken && result.has_error(ErrorCode::kUnauthenticated))
    server_unix_ms = to_unix_ms(scheduler_.get_wall_time());
  http::Response response =
      result ? std::move(*result) : api::make_error_response(result.error(), server_unix_ms);
  const Duration latency = scheduler_.now() - start_time;
  ++entry.status_counts[response.status];
  entry.latency_sum += latency;
  for (size_t index = 0; index < kLatencyBounds.size(); ++index) {
    if (latency <= kLatencyBounds[index]) ++entry.latency_counts[index];
  }
  co_return std::move(response);
}

Error ApiRouter::redact_error(Entry& entry, const Error& error) const {
  constexpr Duration kLogInterval = 10s;
  const char* message = get_public_message(error.code);
  if (message == nullptr) return error;
  if (scheduler_.now() >= entry.next_log_time) {
    entry.next_log_time = scheduler_.now() + kLogInterval;
    log_warning("{} {} failed: {}", entry.route.method, entry.route.path, error.message);
  }
  return {error.code, message};
}

Result<ApiRequest> ApiRouter::prepare_request(const Entry& entry, http::Request request,
                                              api::Target target) const {
  ApiRequest prepared{.http = std::move(request), .query = std::move(target.query)};
  prepared.arrival_time = scheduler_.now();
  Status status;
  for (size_t index = 0; index < entry.segments.size() && status; ++index) {
    status = bind_placeholder(entry.segments[index], target.segments[index], prepared);
  }
  const Status authentication = authenticate_request(entry.route.access, prepared);
  if (!authentication) return authentication.error();
  if (status) status = check_query_names(entry.route, prepared);
  if (status && prepared.query.contains("revision")) {
    const Result<int64_t> revision = prepared.get_integer("revision", 1, UINT32_MAX);
    if (!revision) return revision.error();
    prepared.revision = *revision;
  }
  if (status) status = check_body_type(entry.route, prepared.http);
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

Status ApiRouter::authenticate_request(Access access, ApiRequest& request) const {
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

void ApiRouter::collect_metrics(Metrics& metrics) const {
  const std::string name = "cuckoo_coordinator_request_seconds";
  const std::string help = "Time from an API request to the start of its response";
  for (const Entry& entry : entries_) {
    const std::string route = entry.route.method + " " + entry.route.path;
    double total_count = 0;
    for (const auto& [status, count] : entry.status_counts) {
      total_count += static_cast<double>(count);
      metrics.push_back({"cuckoo_coordinator_requests_total",
                         "Answered API requests",
                         static_cast<double>(count),
                         {{"route", route}, {"status", std::to_string(status)}}});
    }
    for (size_t index = 0; index < kLatencyBounds.size(); ++index) {
      metrics.push_back(
          {name + "_bucket",
           help,
           static_cast<double>(entry.latency_counts[index]),
           {{"route", route}, {"le", fmt::to_string(to_seconds(kLatencyBounds[index]))}}});
    }
    metrics.push_back({name + "_bucket", help, total_count, {{"route", route}, {"le", "+Inf"}}});
    metrics.push_back({name + "_sum", help, to_seconds(entry.latency_sum), {{"route", route}}});
    metrics.push_back({name + "_count", help, total_count, {{"route", route}}});
  }
}

}  // namespace cuckoo::coordinator
