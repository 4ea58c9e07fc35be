#pragma once

#include <deque>
#include <list>
#include <thread>

#include "platform/server/tls_transport.h"

namespace cuckoo::platform {

/// A transport for outgoing calls only, whose encryption and sockets run on low-priority threads of
/// its own. Each address belongs to one of them. Destroy it after the caller's loop has stopped.
class ThreadedTransport final : public Transport {
 public:
  using ConnectorFactory = std::function<std::shared_ptr<Connector>(EventLoop&)>;

  ThreadedTransport(EventLoop& caller_loop, size_t thread_count,
                    const ConnectorFactory& create_connector,
                    const std::vector<protocol::Key>& cluster_secrets);

  Reply call_method(const std::string& address, const std::string& method, std::string request,
                    Duration timeout) override;
  Reply call_with_parts(const std::string& address, const std::string& method,
                        const RequestParts& parts, Duration timeout) override;
  /// Must not be called.
  void set_method_handler(const std::string& method, Handler handler) override;

 private:
  struct Worker {
    Worker(const ConnectorFactory& create_connector, const std::vector<protocol::Key>& secrets);
    ~Worker() { loop.stop(); }

    EventLoop loop;
    TlsTransport transport;
    std::jthread thread;
  };

  EventLoop& caller_loop_;
  /// Only the caller's thread dereferences them.
  std::list<Promise<Result<std::string>>> promises_;
  std::map<std::string, size_t> worker_indexes_;
  std::deque<Worker> workers_;
};

}  // namespace cuckoo::platform
