#pragma once

#include "base/http/http.h"

namespace cuckoo::coordinator {

http::Response make_precondition_failure();

/// The If-Match and If-None-Match headers of a request (RFC 9110, section 13).
class Preconditions {
 public:
  explicit Preconditions(const http::Request& request);

  /// Returns the response to a request that must not reach its handler. Only responses to GET and
  /// HEAD have entity tags, so no tag matches in another method.
  [[nodiscard]] std::optional<http::Response> check_request() const;

  /// True if If-Match is absent or names `etag`.
  [[nodiscard]] bool is_match(std::string_view etag) const;

  /// Returns `response`, or the 412 or 304 that replaces it.
  [[nodiscard]] http::Response check_response(http::Response response) const;

 private:
  bool is_read_;
  std::string if_match_;
  std::string if_none_match_;
};

}  // namespace cuckoo::coordinator
