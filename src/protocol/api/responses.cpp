#include "protocol/api/responses.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "protocol/api/api.pb.h"
#include "protocol/api/json.h"

namespace cuckoo::api {
namespace {

struct ErrorMapping {
  ErrorCode code;
  std::string_view name;
  int status;
  int retry_after_s = 0;
};

constexpr std::array kErrorMappings = {
    ErrorMapping{ErrorCode::kInvalidArgument, "invalid_argument", 400},
    ErrorMapping{ErrorCode::kUnauthenticated, "unauthenticated", 401},
    ErrorMapping{ErrorCode::kPermissionDenied, "permission_denied", 403},
    ErrorMapping{ErrorCode::kNotFound, "not_found", 404},
    ErrorMapping{ErrorCode::kConflict, "conflict", 409},
    ErrorMapping{ErrorCode::kRateLimited, "rate_limited", 429, 1},
    ErrorMapping{ErrorCode::kNoCapacity, "no_capacity", 503, 5},
    ErrorMapping{ErrorCode::kUnavailable, "unavailable", 503, 1},
    ErrorMapping{ErrorCode::kUnknownOutcome, "unknown_outcome", 504, 1},
    ErrorMapping{ErrorCode::kDataLoss, "data_loss", 500},
    ErrorMapping{ErrorCode::kInternal, "internal", 500},
};

}  // namespace

http::Response make_json_response(const google::protobuf::Message& body, int status) {
  return {.status = status,
          .headers = {{"content-type", kJsonContentType}},
          .body = format_json(body) + "\n"};
}

http::Response make_negotiated_response(const http::Request& request,
                                        const google::protobuf::Message& body) {
  if (http::get_header(request.headers, "accept") != kProtobufContentType) {
    return make_json_response(body);
  }
  return {.headers = {{"content-type", kProtobufContentType}}, .body = body.SerializeAsString()};
}

http::Response make_error_response(const Error& error, std::optional<int64_t> server_unix_ms) {
  // A code from a newer node is not found, and so maps to the last entry.
  const ErrorMapping& mapping = *std::ranges::find(kErrorMappings.begin(), kErrorMappings.end() - 1,
                                                   error.code, &ErrorMapping::code);
  ErrorResponse body;
  body.mutable_error()->set_code(std::string(mapping.name));
  body.mutable_error()->set_message(error.message);
  if (server_unix_ms) body.mutable_error()->set_server_unix_ms(*server_unix_ms);
  http::Response response = make_json_response(body, mapping.status);
  if (mapping.retry_after_s != 0) {
    response.headers["retry-after"] = std::to_string(mapping.retry_after_s);
  }
  if (error.code == ErrorCode::kUnauthenticated) response.headers["www-authenticate"] = "Bearer";
  return response;
}

Error parse_error_response(const http::Response& response) {
  ErrorResponse body;
  if (parse_json(response.body, UnknownFields::kIgnore, body)) {
    for (const ErrorMapping& mapping : kErrorMappings) {
      if (mapping.name == body.error().code()) return {mapping.code, body.error().message()};
    }
  }
  return {ErrorCode::kUnknownOutcome,
          fmt::format("HTTP status {} with a body that is not an API error", response.status)};
}

}  // namespace cuckoo::api
