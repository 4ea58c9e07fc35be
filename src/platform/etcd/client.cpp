#include "platform/etcd/client.h"

#include <openssl/ssl.h>

#include "cluster/aligned_delay.h"

namespace cuckoo::etcd {
namespace {

constexpr Duration kCallTimeout = cluster::KeyValueStore::kTimeout;

// Any other error leaves a write's outcome open. That includes "database space exceeded", which
// etcd returns after it has applied the write that crossed the quota.
ErrorCode classify_error(int grpc_code, const std::string& message) {
  constexpr int kGrpcInvalidArgument = 3;
  constexpr int kGrpcNotFound = 5;
  if (grpc_code == kGrpcInvalidArgument) return ErrorCode::kInvalidArgument;
  if (grpc_code == kGrpcNotFound || message.ends_with("required revision has been compacted")) {
    return ErrorCode::kNotFound;
  }
  if (message == "etcdserver: no leader" || message == "etcdserver: too many requests" ||
      message == "etcdserver: rpc not supported for learner") {
    return ErrorCode::kUnavailable;
  }
  return ErrorCode::kUnknownOutcome;
}

Future<Status> convert_status(Future<Result<GrpcStatus>> completion) {
  const Result<GrpcStatus> status = co_await completion;
  if (!status) co_return status.error();
  if (status->code == 0) co_return Status();
  co_return Error{classify_error(status->code, status->message), status->message};
}

}  // namespace

Client::Client(Scheduler& scheduler, std::shared_ptr<platform::Connector> connector,
               platform::TlsContext tls, std::vector<std::string> endpoints)
    : scheduler_(scheduler),
      connector_(std::move(connector)),
      tls_(std::move(tls)),
      endpoints_(std::move(endpoints)),
      selector_(scheduler, endpoints_.size(), 0, std::bind_front(&Client::send_probe, this)) {
  const ByteSpan protocols = as_byte_span("\2h2");
  SSL_CTX_set_alpn_protos(tls_.get(), protocols.data(), protocols.size());
}

GrpcCall Client::make_call(const std::string& method, const Message& request) {
  // With this header a member that has no leader refuses the request instead of queueing it.
  return {"/etcdserverpb." + method, {{"hasleader", "true"}}, request.SerializeAsString()};
}

Status Client::parse_message(std::string_view bytes, Message& message) {
  if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return {};
  return Error{ErrorCode::kUnknownOutcome, "etcd sent a malformed " + message.GetTypeName()};
}

Future<Status> Client::run_call(std::string endpoint, GrpcCall call, Traffic traffic) {
  std::shared_ptr<GrpcConnection> connection = connections_[{endpoint, traffic}].lock();
  std::optional<Future<Result<platform::StreamPointer>>> new_stream;
  if (!connection || !connection->accepts_calls()) {
    const Result<http::Origin> origin = http::parse_origin(endpoint);
    if (!origin) co_return origin.error();
    connections_[{endpoint, traffic}] = connection = std::make_shared<GrpcConnection>(
        scheduler_, *origin, [this] { return ++last_connection_number_; });
    new_stream = connector_->connect(origin->address, origin->uses_tls ? tls_ : nullptr,
                                     scheduler_.now() + kCallTimeout);
  }
  Future<Result<GrpcStatus>> completion = connection->start_call(std::move(call));
  if (new_stream) connection->run_connection(*std::exchange(new_stream, {}));
  connection.reset();  // The connection owns this coroutine, through the call's promise.
  Future<Status> outcome = convert_status(std::move(completion));
  co_return co_await outcome;
}

GrpcCall Client::make_probe(Duration timeout) {
  wire::RangeRequest request;
  request.set_key("probe");
  GrpcCall call = make_call("KV/Range", request);
  call.handler = [](std::string_view) { return Status(); };
  call.timeout = timeout;
  return call;
}

Future<Status> Client::send_probe(size_t member_index, Duration timeout) {
  auto reply = call_member<wire::RangeResponse>(endpoints_[member_index], make_probe(timeout),
                                                timeout, member_index);
  const Result<wire::RangeResponse> response = co_await reply;
  co_return response ? Status() : response.error();
}

std::vector<Future<Status>> Client::probe_connections(uint64_t max_number, Duration timeout) {
  std::vector<Future<Status>> probes;
  for (const auto& [key, weak_connection] : connections_) {
    const std::shared_ptr<GrpcConnection> connection = weak_connection.lock();
    if (connection && connection->accepts_calls() &&
        connection->get_number().value_or(UINT64_MAX) <= max_number)
      probes.push_back(convert_status(connection->start_call(make_probe(timeout))));
  }
  return probes;
}

Future<Result<Client::MemberStatus>> Client::read_member_status() {
  const wire::Empty request;
  const auto status =
      co_await call<wire::StatusResponse>("Maintenance/Status", request, Idempotency::kIdempotent);
  if (!status) co_return status.error();
  co_return MemberStatus{status->header().revision(), status->raft_index()};
}

Future<Result<wire::StatusResponse>> Client::get_member_status(const std::string& endpoint) {
  GrpcCall call = make_call("Maintenance/Status", wire::Empty());
  call.metadata.clear();
  return call_member<wire::StatusResponse>(endpoint, std::move(call), kCallTimeout);
}

Detached Client::maintain_connections() {
  constexpr Duration kReconnectInterval = 5s;
  for (;;) {
    co_await scheduler_.sleep_for(kReconnectInterval);
    for (const std::string& endpoint : endpoints_) {
      if (connections_[{endpoint, Traffic::kInteractive}].expired()) get_member_status(endpoint);
    }
    selector_.call<Unit>(std::bind_front(&Client::send_probe, this), Idempotency::kIdempotent);
  }
}

Detached Client::follow_leader() {
  constexpr size_t kMaxNodeCount = 32;
  constexpr Duration kCheckInterval = 5s;
  // Once per term, so that a node does not keep returning to a leader that it reaches badly.
  for (uint64_t followed_term = 0;;) {
    co_await scheduler_.sleep_for(followed_term == 0
                                      ? kCheckInterval / 10
                                      : cluster::get_aligned_delay(scheduler_, kCheckInterval));
    if (selector_.get_node_count() > kMaxNodeCount) continue;
    for (size_t offset = 0; offset < endpoints_.size(); ++offset) {
      const size_t index = (selector_.get_member_index() + offset) % endpoints_.size();
      const auto status = co_await get_member_status(endpoints_[index]);
      if (status && status->raft_term() == followed_term) break;
      if (!status || status->leader_id() != status->header().member_id()) continue;
      const Status probe = co_await send_probe(index, kCallTimeout);
      if (probe && selector_.select_member(index)) followed_term = status->raft_term();
      break;
    }
  }
}

Detached Client::monitor_bulk_connection(std::string endpoint, std::weak_ptr<void> watch) {
  GrpcCall call = make_call("Maintenance/Status", wire::Empty());
  call.handler = [](std::string_view) { return Status(); };
  call.timeout = kCallTimeout;
  while (!watch.expired()) {
    run_call(endpoint, call, Traffic::kBulk);
    co_await scheduler_.sleep_for(kCallTimeout);
  }
}

Future<Error> Client::follow_watch(wire::WatchRequest request, Traffic traffic,
                                   std::function<Status(wire::WatchResponse&)> handler) {
  // An aborted watch stays open until its next message, which must not reach `handler`.
  const auto shared_handler = std::make_shared<decltype(handler)>(std::move(handler));
  GrpcCall call = make_call("Watch/Watch", request);
  call.handler = [weak_handler = std::weak_ptr(shared_handler)](std::string_view bytes) -> Status {
    const auto live_handler = weak_handler.lock();
    if (!live_handler) return Error{ErrorCode::kUnavailable, "the watch was aborted"};
    wire::WatchResponse response;
    const Status status = parse_message(bytes, response);
    return status ? (*live_handler)(response) : status;
  };
  const std::string& endpoint = endpoints_[selector_.get_member_index()];
  if (traffic == Traffic::kBulk) monitor_bulk_connection(endpoint, shared_handler);
  Future<Status> completion =
      selector_.make_abortable(run_call(endpoint, std::move(call), traffic));
  const Status status = co_await completion;
  if (!status) co_return status.error();
  co_return Error{ErrorCode::kUnavailable, "etcd ended the watch"};
}

}  // namespace cuckoo::etcd
