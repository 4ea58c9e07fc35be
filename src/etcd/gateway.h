#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "common/scheduler.h"
#include "http/http.h"
#include "metadata/member_selector.h"

namespace cuckoo::etcd {

/// Calls the JSON gateway of an etcd cluster. Must live as long as the event loop runs.
class Gateway {
 public:
  using Idempotency = metadata::MemberSelector::Idempotency;
  /// An error ends the stream.
  using MessageHandler = std::function<Status(const nlohmann::json&)>;

  /// `endpoints` are origins. The first is used first.
  Gateway(Scheduler& scheduler, http::Client& client, std::vector<std::string> endpoints);

  /// Resolves within KeyValueStore::kTimeout. Fails with kNotFound for a missing lease or a
  /// compacted revision, and with kUnknownOutcome only for kAtMostOnce.
  Future<Result<nlohmann::json>> call(std::string path, const nlohmann::json& body,
                                      Idempotency idempotency);

  /// Passes each message of a streaming call to `handler`, and returns why the stream ended. A
  /// silent member is noticed only through other calls.
  Future<Error> follow_stream(std::string path, nlohmann::json body, MessageHandler handler);

 private:
  Future<Result<nlohmann::json>> send_request(size_t member_index, http::Request request,
                                              Duration timeout);
  Future<Status> send_probe(size_t member_index, Duration timeout);

  http::Client& client_;
  std::vector<std::string> endpoints_;
  metadata::MemberSelector selector_;
};

/// Returns the JSON object in `text`, unwrapped if it is a stream's message, or the error in it.
Result<nlohmann::json> parse_gateway_message(std::string_view text);

}  // namespace cuckoo::etcd
