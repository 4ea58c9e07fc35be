#pragma once

#include <thread>

#include "platform/server/tls_transport.h"

namespace cuckoo::platform {

/// A low-priority thread with an event loop, and with connections of its own for outgoing calls.
class TransportThread {
 public:
  using ConnectorFactory = std::function<std::shared_ptr<Connector>(EventLoop&)>;

  TransportThread(const ConnectorFactory& create_connector,
                  const std::vector<protocol::Key>& cluster_secrets)
      : transport_(loop_, create_connector(loop_), cluster_secrets) {}
  ~TransportThread() { stop(); }

  /// Until then, the caller's thread may use the loop and the transport.
  void start(std::string name);
  /// Returns once the thread has ended.
  void stop();

  EventLoop& get_loop() { return loop_; }
  Transport& get_transport() { return transport_; }

 private:
  EventLoop loop_;
  TlsTransport transport_;
  std::thread thread_;
};

}  // namespace cuckoo::platform
