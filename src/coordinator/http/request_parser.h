#pragma once

#include "base/scheduler.h"
#include "coordinator/http/api_request.h"

namespace cuckoo::coordinator {

/// Turns an HTTP request for a route into an ApiRequest, if it is authentic and well-formed.
class RequestParser {
 public:
  RequestParser(const Scheduler& scheduler, const Authenticator& authenticator)
      : scheduler_(scheduler), authenticator_(authenticator) {}

  /// `segments` are those of the route's path, which `target` matches.
  [[nodiscard]] Result<ApiRequest> parse_request(const Route& route,
                                                 const std::vector<std::string>& segments,
                                                 http::Request request, api::Target target) const;

 private:
  Status authenticate_request(Access access, ApiRequest& request) const;

  const Scheduler& scheduler_;
  const Authenticator& authenticator_;
};

}  // namespace cuckoo::coordinator
