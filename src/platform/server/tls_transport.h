#pragma once

#include "base/metrics.h"
#include "platform/server/rpc_client.h"
#include "platform/server/rpc_server.h"
#include "platform/tcp.h"
#include "protocol/crypto.h"

namespace cuckoo::platform {

/// Multiplexes the calls to each address over one TLS 1.3 connection, opened on demand and keyed by
/// the cluster secret. Must live as long as the event loop runs.
class TlsTransport final : public Transport {
 public:
  /// Connects with the first of `cluster_secrets` and accepts any of them.
  TlsTransport(platform::EventLoop& loop, std::shared_ptr<platform::Connector> connector,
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

  platform::EventLoop& loop_;
  std::shared_ptr<platform::Connector> connector_;
  platform::TlsContext tls_;
  uint64_t caller_id_;
  uint64_t connection_count_ = 0;
  std::map<std::string, std::shared_ptr<RpcClient>> clients_;
  RpcServer server_;
  std::unique_ptr<platform::Listener> listener_;
};

}  // namespace cuckoo::platform
