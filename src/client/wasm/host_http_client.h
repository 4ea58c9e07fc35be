#pragma once

#include "base/http/http.h"
#include "client/wasm/host_loop.h"

namespace cuckoo::wasm {

/// Uses fetch(), which does not say whether a failed request was sent. So every failure is
/// kUnknownOutcome.
class HostHttpClient final : public http::Client {
 public:
  explicit HostHttpClient(HostLoop& loop) : loop_(loop) {}

  Future<Result<http::Response>> send_request(std::string origin, http::Request request,
                                              Duration timeout) override;
  /// The body is read whole, within `timeout`.
  Future<Result<http::Response>> open_stream(std::string origin, http::Request request,
                                             Duration timeout, Duration read_timeout) override;

 private:
  HostLoop& loop_;
};

}  // namespace cuckoo::wasm
