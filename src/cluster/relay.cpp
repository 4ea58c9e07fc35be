#include "cluster/relay.h"

#include <algorithm>

#include "protocol/instance_hash.h"

namespace cuckoo::cluster {
namespace {

/// One of them may be down.
constexpr size_t kRelayCount = 2;
constexpr size_t kRelayCandidateCount = 3;
/// A call is relayed only after this many recent round trips.
constexpr int kRoundTripsBeforeRelay = 2;
constexpr Duration kRoundTripLifetime = 500ms;

Transport::Reply call_node(Environment environment, const NodeDirectory& directory,
                           const pb::RelayRequest& request) {
  const pb::NodeRecord* node = directory.find_node(request.node_id());
  if (node == nullptr) {
    return make_ready_future<Result<std::string>>(
        Error{ErrorCode::kUnavailable, request.node_id() + " is not registered"});
  }
  return environment.transport.call_method(node->rpc_address(), request.method(), request.request(),
                                           request.timeout_ms() * 1ms);
}

/// Chooses by a hash of both nodes, so that nodes spread over the coordinators and a change of the
/// directory rarely changes the choice. Prefers different racks.
std::vector<std::string> choose_relay_candidates(const NodeDirectory& directory) {
  std::multimap<uint64_t, const pb::NodeRecord*> by_hash;
  for (const auto& [node_id, node] : directory.get_nodes()) {
    if (node.role() == pb::NODE_ROLE_COORDINATOR)
      by_hash.emplace(protocol::hash_instance(node_id, directory.get_self().incarnation()), &node);
  }
  std::map<std::string_view, size_t> rack_sizes;
  std::multimap<size_t, const pb::NodeRecord*> by_rank_in_rack;
  for (const auto& [hash, node] : by_hash)
    by_rank_in_rack.emplace(rack_sizes[node->rack()]++, node);
  std::vector<std::string> addresses;
  for (const auto& [rank, node] : by_rank_in_rack) {
    if (addresses.size() < kRelayCandidateCount) addresses.push_back(node->rpc_address());
  }
  std::ranges::sort(addresses);
  return addresses;
}

}  // namespace

/// Resolves with the node's first reply, or with the last error if no copy of the call reached it.
struct RelayTransport::RelayedCall {
  void add_reply(Result<std::string> reply) {
    const bool is_unanswered =
        reply.has_error(ErrorCode::kUnavailable) || reply.has_error(ErrorCode::kUnknownOutcome);
    if (--pending_count == 0 || !is_unanswered) promise.resolve(std::move(reply));
  }

  Promise<Result<std::string>> promise;
  /// The direct call, and the timer that starts the others.
  size_t pending_count = 2;
};

Detached RelayTransport::call_relays(pb::RelayRequest request, Duration delay,
                                     std::shared_ptr<RelayedCall> call) {
  co_await environment_.scheduler.sleep_for(delay);
  if (call->promise.get_future().is_ready()) co_return;
  const Duration timeout = request.timeout_ms() * 1ms - delay;
  std::vector<std::string> addresses;
  if (relay_limit_.try_consume(environment_.scheduler.now())) addresses = draw_relay_addresses();
  for (const std::string& address : addresses) {
    ++call->pending_count;
    environment_.transport
        .call_method(address, request.GetTypeName(), request.SerializeAsString(), timeout)
        .then(std::bind_front(&RelayedCall::add_reply, call));
  }
  call->add_reply(Error{ErrorCode::kUnknownOutcome, request.node_id() + " does not answer"});
}

std::vector<std::string> RelayTransport::draw_relay_addresses() {
  if (std::exchange(directory_version_, directory_.get_version()) != directory_.get_version())
    relay_addresses_ = choose_relay_candidates(directory_);
  std::vector<std::string> addresses = relay_addresses_;
  std::ranges::shuffle(addresses, environment_.random);
  addresses.resize(std::min(addresses.size(), kRelayCount));
  return addresses;
}

void serve_relay_requests(Environment environment, const NodeDirectory& directory) {
  environment.transport.set_method_handler(
      pb::RelayRequest().GetTypeName(), [environment, &directory](const std::string& bytes) {
        pb::RelayRequest request;
        if (request.ParseFromString(bytes)) return call_node(environment, directory, request);
        return make_ready_future<Result<std::string>>(
            Error{ErrorCode::kInvalidArgument, "malformed " + request.GetTypeName()});
      });
}

pb::RelayRequest make_relay_request(const std::string& node_id, const std::string& method,
                                    std::string request, Duration timeout) {
  pb::RelayRequest relay_request;
  relay_request.set_node_id(node_id);
  relay_request.set_method(method);
  relay_request.set_request(std::move(request));
  relay_request.set_timeout_ms(timeout / 1ms);
  return relay_request;
}

Transport::Reply RelayTransport::call_method(const std::string& address, const std::string& method,
                                             std::string request, Duration timeout) {
  const Duration extension = compute_extension(address);
  pb::RelayRequest relay_request =
      make_relay_request(address, method, std::move(request), timeout + extension);
  Reply direct_reply = call_node(environment_, directory_, relay_request);
  if (directory_.find_node(address) == nullptr) return direct_reply;
  const auto call = std::make_shared<RelayedCall>();
  direct_reply.then(
      [this, call, address, start_time = environment_.scheduler.now()](Result<std::string> reply) {
        if (reply) record_round_trip(address, environment_.scheduler.now() - start_time);
        call->add_reply(std::move(reply));
      });
  call_relays(std::move(relay_request), kRelayDelay + extension, call);
  return call->promise.get_future();
}

void RelayTransport::record_round_trip(const std::string& node_id, Duration duration) {
  if (kRoundTripsBeforeRelay * duration <= kRelayDelay) return;
  const Time now = environment_.scheduler.now();
  std::erase_if(slow_round_trips_,
                [now](const auto& entry) { return entry.second.expiry_time <= now; });
  RoundTrip& longest = slow_round_trips_[node_id];
  if (duration >= longest.duration) longest = {duration, now + kRoundTripLifetime};
}

Duration RelayTransport::compute_extension(const std::string& node_id) const {
  const auto entry = slow_round_trips_.find(node_id);
  if (entry == slow_round_trips_.end() || entry->second.expiry_time <= environment_.scheduler.now())
    return {};
  return std::min(kRoundTripsBeforeRelay * entry->second.duration - kRelayDelay, kMaxExtension);
}

}  // namespace cuckoo::cluster
