#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/http/http.h"
#include "base/scheduler.h"
#include "protocol/api/json.h"
#include "protocol/api/responses.h"

namespace cuckoo::api_client {

struct RetryPolicy {
  /// A request that is unanswered for this long also goes to the next coordinator.
  Duration hedge_delay = 400ms;
  /// For the whole call.
  Duration timeout = 5s;
  /// Reports an error other than kUnknownOutcome only once no attempt can still take effect.
  bool requires_certain_rejection = false;
  /// Until this time into the call, a rejection waits for other attempts, which can still succeed.
  /// If it is set, so does a response with kUnknownOutcome, and no longer.
  Duration rejection_delay{};
  /// For a request whose answer depends on a coordinator's clock: treats kConflict like
  /// kUnavailable, and after another refusal that is not final, starts the next call at the next
  /// coordinator.
  bool retries_conflict = false;
  /// Asks another coordinator after the first kUnauthenticated, which a wrong clock can cause.
  bool confirms_unauthenticated = false;
  /// kUnauthenticated is the room's answer, so the next call starts at the coordinator that gave
  /// it.
  bool is_credential_judged_by_primary = false;
};

/// Sends idempotent requests to interchangeable coordinators, first to the one that last answered.
/// A single origin counts as three, for a proxy. Copies share that choice. It may be destroyed
/// while calls are pending.
class CoordinatorPool {
 public:
  /// `scheduler` and `http_client` must live as long as the event loop runs. The first request goes
  /// to origins[first_index % origins.size()].
  CoordinatorPool(Scheduler& scheduler, http::Client& http_client, std::vector<std::string> origins,
                  const std::string& bearer_token, uint64_t first_index);

  /// An error makes a response with a 2xx status count as an unanswered attempt.
  using ResponseValidator = std::function<Status(const http::Response&)>;

  /// Returns a response with a 2xx status, or the error that the API reported. An
  /// authorization header in `request` replaces the bearer token.
  [[nodiscard]] Future<Result<http::Response>> send_request(
      http::Request request, RetryPolicy policy, ResponseValidator validate_response = {}) const;

  template <typename Body>
  Future<Result<Body>> call_api(http::Request request, RetryPolicy policy = {}) const {
    const auto body = std::make_shared<Body>();
    return wait_for_body(
        body, send_request(std::move(request), policy, [body](const http::Response& response) {
          Body parsed;
          Status status = parse_response(response, parsed);
          if (status) *body = std::move(parsed);
          return status;
        }));
  }

  /// Where the next call starts. Requires an origin.
  [[nodiscard]] const std::string& get_preferred_origin() const;
  /// True if the last attempt of any call got no response at all.
  [[nodiscard]] bool is_offline() const;
  /// True once any attempt has got a response, with any status.
  [[nodiscard]] bool has_received_response() const;
  /// The last response's error.server_unix_ms, or else its Date header, if that is valid.
  [[nodiscard]] std::optional<int64_t> get_server_unix_ms() const;

 private:
  struct State;
  class Call;

  template <typename Body>
  static Future<Result<Body>> wait_for_body(std::shared_ptr<Body> body,
                                            Future<Result<http::Response>> reply) {
    const Result<http::Response> response = co_await reply;
    if (!response) co_return response.error();
    co_return std::move(*body);
  }
  static Status parse_response(const http::Response& response, google::protobuf::Message& body);

  std::shared_ptr<State> state_;
};

http::Request make_post_request(std::string target, const google::protobuf::Message& body);

}  // namespace cuckoo::api_client
