#pragma once

#include "common/metrics.h"
#include "protocol/crypto.h"
#include "runtime/tcp.h"
#include "server_runtime/rpc_client.h"
#include "server_runtime/rpc_server.h"

namespace cuckoo::server_runtime {

/// Multiplexes the calls to each address over one TLS 1.3 connection, opened on demand and keyed by
/// the cluster secret. Must live as long as the event loop runs.
class TlsTransport final : public Transport {
 public:
  /// Connects with the first of `cluster_secrets` and accepts any of them.
  TlsTransport(runtime::EventLoop& loop, std::shared_ptr<runtime::Connector> connector,
               const std::vector<protocol::Key>& cluster_secrets);

  /// Starts accepting calls, and returns the bound address.
  Result<SocketAddress> listen(const SocketAddress& address);

  Reply call_method(const std::string& address, const std::string& method, std::string request,
                    Duration timeout) override;
  Reply call_with_parts(const std::string& address, const std::string& method,
                        const RequestParts& parts, Duration timeout) override;
  void set_method_handler(const std::string& method, Handler handler) override;

  void collect_metrics(Metrics& metrics) const;

 private:
  Detached run_client(std::string address, std::shared_ptr<RpcClient> client, Duration delay);

  runtime::EventLoop& loop_;
  std::shared_ptr<runtime::Connector> connector_;
  runtime::TlsContext tls_;
  uint64_t caller_id_;
  uint64_t connection_count_ = 0;
  std::map<std::string, std::shared_ptr<RpcClient>> clients_;
  RpcServer server_;
  std::unique_ptr<runtime::Listener> listener_;
};

}  // namespace cuckoo::server_runtime
