#include "platform/server/tls_transport.h"

#include <fmt/format.h>

#include "base/random.h"
#include "cluster/keys.h"
#include "platform/server/cluster_tls.h"

namespace cuckoo::platform {
namespace {
/// The least time between a connection's end and the next attempt on the same address.
constexpr Duration kReconnectDelay = 25ms;
}  // namespace

TlsTransport::TlsTransport(platform::EventLoop& loop,
                           std::shared_ptr<platform::Connector> connector,
                           const std::vector<protocol::Key>& cluster_secrets)
    : loop_(loop),
      connector_(std::move(connector)),
      tls_(create_cluster_tls_context(cluster_secrets, cluster::kProtocolVersion)),
      caller_id_(SecureRandom()()),
      server_(loop) {}

Result<SocketAddress> TlsTransport::listen(const SocketAddress& address) {
  auto listener = platform::listen_tcp(loop_, address, tls_,
                                       std::bind_front(&RpcServer::serve_stream, &server_));
  if (!listener) return listener.error();
  listener_ = std::move(*listener);
  return listener_->get_address();
}

Transport::Reply TlsTransport::call_method(const std::string& address, const std::string& method,
                                           std::string request, Duration timeout) {
  return call_with_parts(address, method, {std::make_shared<std::string>(std::move(request))},
                         timeout);
}

Transport::Reply TlsTransport::call_with_parts(const std::string& address,
                                               const std::string& method, const RequestParts& parts,
                                               Duration timeout) {
  std::shared_ptr<RpcClient>& client = clients_[address];
  if (!client || client->is_closed()) {
    const Duration delay = client ? kReconnectDelay : Duration();
    const RpcFrame hello{RpcFrame::Kind::kHello, ++connection_count_, "",
                         fmt::format("{:016x} {}", caller_id_, address)};
    client = std::make_shared<RpcClient>(loop_, address, hello);
    run_client(address, client, delay);
  }
  return client->call_method(method, parts, timeout);
}

Detached TlsTransport::run_client(std::string address, std::shared_ptr<RpcClient> client,
                                  Duration delay) {
  co_await client->run_connection(*connector_, tls_, delay);
  co_await loop_.sleep_for(kReconnectDelay);
  const auto current = clients_.find(address);
  if (current != clients_.end() && current->second == client) clients_.erase(current);
}

void TlsTransport::set_method_handler(const std::string& method, Handler handler) {
  server_.set_method_handler(method, std::move(handler));
}

void TlsTransport::collect_metrics(Metrics& metrics) const {
  for (const auto& [direction, count] :
       {std::pair("outgoing", clients_.size()), {"incoming", server_.get_connection_count()}}) {
    metrics.push_back({"cuckoo_rpc_connections",
                       "Connections to and from other nodes.",
                       static_cast<double>(count),
                       {{"direction", direction}}});
  }
  metrics.push_back({"cuckoo_rpc_connection_attempts_total", "Attempts to connect to other nodes.",
                     static_cast<double>(connection_count_)});
  server_.collect_metrics(metrics);
}

}  // namespace cuckoo::platform
