#pragma once

#include <thread>

#include "harness/process/fault_switches.h"
#include "platform/tcp.h"

namespace cuckoo::process {

/// Forwards TCP connections on its own thread, applying the switches of callers that cannot apply
/// them themselves: etcd members and API clients.
class PartitionProxy {
 public:
  /// Returns the switches of the process that connected from `source` to `address`, or null if it
  /// is not known yet. Called on the proxy's thread.
  using CallerLookup = std::function<const FaultSwitches*(const SocketAddress& source,
                                                          const SocketAddress& address)>;

  ~PartitionProxy() { loop_.stop(); }

  /// Call before start().
  Status add_route(const SocketAddress& address, const SocketAddress& destination,
                   const CallerLookup& find_caller);
  void start();

 private:
  Detached forward_stream(platform::StreamPointer incoming, SocketAddress destination,
                          const FaultSwitches* switches);

  platform::EventLoop loop_;
  std::vector<std::unique_ptr<platform::Listener>> listeners_;
  std::jthread thread_;
};

/// True if the child process `pid` has the IPv4 TCP connection from `source` to `destination`.
bool owns_tcp_connection(pid_t pid, const SocketAddress& source, const SocketAddress& destination);

}  // namespace cuckoo::process
