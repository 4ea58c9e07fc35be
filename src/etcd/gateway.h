#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "common/scheduler.h"
#include "http/http.h"

namespace cuckoo::etcd {

/// Calls the JSON gateway of one etcd member at a time. When a call fails or is slow, it probes the
/// members and moves to one that can reach a quorum. Must live as long as the event loop runs.
class Gateway {
 public:
  /// Whether a request may be sent again when its outcome is unknown.
  enum class Idempotency { kIdempotent, kAtMostOnce };
  /// An error ends the stream.
  using MessageHandler = std::function<Status(const nlohmann::json&)>;

  /// `endpoints` are origins. The first is used first.
  Gateway(Scheduler& scheduler, http::Client& client, std::vector<std::string> endpoints);

  /// Resolves within KeyValueStore::kTimeout. Fails with kNotFound for a missing lease or a
  /// compacted revision, and with kUnknownOutcome only for kAtMostOnce.
  Future<Result<nlohmann::json>> call(std::string path, nlohmann::json body,
                                      Idempotency idempotency);

  /// Passes each message of a streaming call to `handler`, and returns why the stream ended. A
  /// silent member is noticed only through other calls.
  Future<Error> follow_stream(std::string path, nlohmann::json body, MessageHandler handler);

 private:
  using Reply = Result<http::Response>;

  struct Probe {
    /// Operations that began before a failed probe of their member are lost or in TCP backoff.
    uint64_t last_lost_operation_id = 0;
  };

  template <typename T>
  Future<Result<T>> make_abortable(Future<Result<T>> operation);
  Future<Reply> send_monitored_request(const http::Request& request, Duration timeout);
  void probe_members();
  Detached probe_member(size_t index);
  void finish_probe(size_t healthy_index);

  Scheduler& scheduler_;
  http::Client& client_;
  std::vector<std::string> endpoints_;
  size_t member_index_ = 0;
  /// Null unless the members are being probed.
  std::shared_ptr<Probe> probe_;
  /// Each function fails one operation that waits for the current member.
  std::map<uint64_t, std::function<void()>> abort_functions_;
  uint64_t operation_count_ = 0;
};

/// Returns the JSON object in `text`, unwrapped if it is a stream's message, or the error in it.
Result<nlohmann::json> parse_gateway_message(std::string_view text);

}  // namespace cuckoo::etcd
