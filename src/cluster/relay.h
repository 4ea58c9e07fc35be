#pragma once

#include "base/token_bucket.h"
#include "cluster/node_directory.h"
#include "cluster/relay.pb.h"

// Calls through other nodes, for two nodes that may be cut off only from each other.

namespace cuckoo::cluster {

/// Makes this node forward the calls of RelayTransport, or those of a coordinator to a mixer.
void serve_relay_requests(Environment environment, const NodeDirectory& directory);

pb::RelayRequest make_relay_request(const std::string& node_id, const std::string& method,
                                    std::string request, Duration timeout);

/// Calls a node directly and, if it has not answered after kRelayDelay, through two coordinators as
/// well. Those are of a fixed three, so that slow calls open few connections. Requests can thus be
/// repeated and reordered. Must live as long as the event loop runs.
///
/// If the node's direct replies have just been slow, one of the two nodes is short of CPU time, and
/// copies or retries would add to that. The delay and the call's timeout are then both extended, by
/// at most kMaxExtension (journal/command-bursts.md).
class RelayTransport final : public Transport {
 public:
  static constexpr Duration kRelayDelay = 20ms;
  static constexpr Duration kMaxExtension = 100ms;

  RelayTransport(Environment environment, const NodeDirectory& directory)
      : environment_(environment), directory_(directory) {}

  /// `address` is a node id. `timeout` must exceed kRelayDelay.
  Reply call_method(const std::string& address, const std::string& method, std::string request,
                    Duration timeout) override;
  void set_method_handler(const std::string& method, Handler handler) override {
    environment_.transport.set_method_handler(method, std::move(handler));
  }

 private:
  /// The longest round trip of a node's recent direct replies.
  struct RoundTrip {
    Duration duration{};
    Time expiry_time;
  };

  struct RelayedCall;

  Detached call_relays(pb::RelayRequest request, Duration delay, std::shared_ptr<RelayedCall> call);
  std::vector<std::string> draw_relay_addresses();
  void record_round_trip(const std::string& node_id, Duration duration);
  [[nodiscard]] Duration compute_extension(const std::string& node_id) const;

  Environment environment_;
  const NodeDirectory& directory_;
  /// In an overload every call is slow, and relaying them all would add to it.
  TokenBucket relay_limit_{100, 200};
  /// The coordinators that this node uses as relays, as of `directory_version_`.
  std::vector<std::string> relay_addresses_;
  std::optional<uint64_t> directory_version_;
  /// By node id. Has only those that cause an extension.
  std::map<std::string, RoundTrip> slow_round_trips_;
};

}  // namespace cuckoo::cluster
