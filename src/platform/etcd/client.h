#pragma once

#include "cluster/etcd_continuity.h"
#include "cluster/member_selector.h"
#include "platform/etcd/etcd.pb.h"
#include "platform/etcd/grpc_connection.h"

namespace cuckoo::etcd {

/// Calls the gRPC API of an etcd cluster, over one or two connections per member. Must live as long
/// as the event loop runs. A `method` is a service and a name, as in "KV/Range".
class Client final : public cluster::EtcdConnections {
 public:
  using Idempotency = cluster::MemberSelector::Idempotency;
  /// A watch with many events gets a second connection, so that replies do not queue behind them.
  enum class Traffic { kInteractive, kBulk };
  using Message = google::protobuf::MessageLite;

  /// `endpoints` are origins. The first is used first. `tls` serves the https ones.
  Client(Scheduler& scheduler, std::shared_ptr<platform::Connector> connector,
         platform::TlsContext tls, std::vector<std::string> endpoints);

  /// Resolves within `timeout`. Fails with kNotFound for a missing lease or a compacted revision,
  /// and with kUnknownOutcome only for kAtMostOnce.
  template <typename Response>
  Future<Result<Response>> call(const std::string& method, const Message& request,
                                Idempotency idempotency,
                                Duration timeout = cluster::KeyValueStore::kTimeout) {
    const bool is_lease_renewal = method == "Lease/LeaseKeepAlive";
    GrpcCall call = make_call(method, request);
    call.reuses_stream = is_lease_renewal;
    auto send_request = [this, call = std::move(call)](size_t member_index,
                                                       Duration attempt_timeout) {
      return call_member<Response>(endpoints_[member_index], call, attempt_timeout, member_index);
    };
    if (!is_lease_renewal)
      return selector_.call<Response>(std::move(send_request), idempotency, timeout);
    return selector_.call_without_window<Response>(std::move(send_request), timeout);
  }

  /// Passes each response to `handler` until it fails, and returns why the watch ended. A silent
  /// member is noticed only through other calls.
  Future<Error> follow_watch(wire::WatchRequest request, Traffic traffic,
                             std::function<Status(wire::WatchResponse&)> handler);

  /// Asks one member, which answers even if it has no leader.
  Future<Result<wire::StatusResponse>> get_member_status(const std::string& endpoint);

  [[nodiscard]] uint64_t get_last_connection_number() const override {
    return last_connection_number_;
  }
  std::vector<Future<Status>> probe_connections(uint64_t max_number, Duration timeout) override;
  Future<Result<MemberStatus>> read_member_status() override;

  /// Keeps a connection open to every member, so that a change of member needs no TLS handshake and
  /// a member's connection count does not depend on past faults. It also reads from the current
  /// member, because a leader whose log has stalled still renews leases. Call at most once.
  Detached maintain_connections();

  /// In a small cluster, moves to each new leader once, which spares etcd the forwarding of every
  /// write, read and lease renewal. A large one spreads its calls. Call at most once.
  Detached follow_leader();

  Scheduler& get_scheduler() { return scheduler_; }
  cluster::MemberSelector& get_selector() { return selector_; }

 private:
  static GrpcCall make_call(const std::string& method, const Message& request);
  static GrpcCall make_probe(Duration timeout);
  static Status parse_message(std::string_view bytes, Message& message);

  /// Reports the response's term to the selector, if there is a `member_index`.
  template <typename Response>
  Future<Result<Response>> call_member(std::string endpoint, GrpcCall call, Duration timeout,
                                       std::optional<size_t> member_index = {}) {
    std::optional<Response> response;
    call.handler = [&](std::string_view bytes) { return parse_message(bytes, response.emplace()); };
    call.timeout = timeout;
    Future<Status> completion = run_call(endpoint, std::move(call));
    const Status status = co_await completion;
    if (!status) co_return status.error();
    if (!response) co_return Error{ErrorCode::kUnknownOutcome, "etcd sent no response message"};
    if constexpr (requires { response->header(); }) {
      if (member_index) selector_.record_term(*member_index, response->header().raft_term());
    }
    co_return std::move(*response);
  }

  Future<Status> run_call(std::string endpoint, GrpcCall call,
                          Traffic traffic = Traffic::kInteractive);
  /// Makes calls on the bulk connection while `watch` lives, so that its silent loss is noticed.
  Detached monitor_bulk_connection(std::string endpoint, std::weak_ptr<void> watch);
  Future<Status> send_probe(size_t member_index, Duration timeout);

  Scheduler& scheduler_;
  std::shared_ptr<platform::Connector> connector_;
  platform::TlsContext tls_;
  std::vector<std::string> endpoints_;
  /// Each is owned by its pending read.
  std::map<std::pair<std::string, Traffic>, std::weak_ptr<GrpcConnection>> connections_;
  uint64_t last_connection_number_ = 0;
  cluster::MemberSelector selector_;
};

}  // namespace cuckoo::etcd
