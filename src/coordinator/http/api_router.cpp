#include "coordinator/http/api_router.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/log.h"
#include "coordinator/http/preconditions.h"

namespace cuckoo::coordinator {
namespace {

bool is_path_match(const std::vector<std::string>& pattern, const std::vector<std::string>& path) {
  return std::ranges::equal(pattern, path,
                            [](const std::string& expected, const std::string& text) {
                              return expected.starts_with('{') ? !text.empty() : expected == text;
                            });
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
      return run_handler(entry, parser_.parse_request(entry.route, entry.segments,
                                                      std::move(request), std::move(target)));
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

std::vector<std::string> ApiRouter::list_query_names(std::string_view path) const {
  std::vector<std::string> names;
  const Result<api::Target> target = api::parse_target(path);
  for (const Entry& entry : entries_) {
    if (target && is_path_match(entry.segments, target->segments))
      names.insert(names.end(), entry.route.query_names.begin(), entry.route.query_names.end());
  }
  return names;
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
  entry.metrics.record_response(response.status, scheduler_.now() - start_time);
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

void ApiRouter::collect_metrics(Metrics& metrics) const {
  for (const Entry& entry : entries_)
    entry.metrics.collect_metrics(entry.route.method + " " + entry.route.path, metrics);
}

}  // namespace cuckoo::coordinator
