#pragma once

#include <google/protobuf/message.h>

#include "base/http/http.h"

namespace cuckoo::api {

inline constexpr const char* kJsonContentType = "application/json";
inline constexpr const char* kProtobufContentType = "application/x-protobuf";

http::Response make_json_response(const google::protobuf::Message& body, int status = 200);
/// Returns binary protobuf if that is the request's Accept header, and otherwise JSON.
http::Response make_negotiated_response(const http::Request& request,
                                        const google::protobuf::Message& body);

/// Sets the HTTP status for `error.code`, and Retry-After where a retry can succeed.
http::Response make_error_response(const Error& error, std::optional<int64_t> server_unix_ms = {});

/// The inverse of make_error_response(). A body in another form, such as a proxy's, gives
/// kUnknownOutcome.
Error parse_error_response(const http::Response& response);

}  // namespace cuckoo::api
