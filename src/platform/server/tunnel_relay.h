#pragma once

#include <atomic>
#include <map>
#include <thread>

#include "platform/server/handshake_pacer.h"
#include "platform/tcp.h"

namespace cuckoo::platform {

/// Accepts a mixer's TLS tunnels on its own thread, and exchanges their datagrams with the mix
/// threads over local UDP sockets. To a mix thread, a tunnel is a client like any other.
class TunnelRelay {
 public:
  TunnelRelay();
  ~TunnelRelay();

  /// Returns the bound address. Call before start().
  Result<SocketAddress> listen(const SocketAddress& address);
  /// `threads` maps each port that a client may name to the address at which that thread receives.
  void start(std::map<uint16_t, SocketAddress> threads);
  /// Waits for the thread to end.
  void stop();
  EventLoop& get_loop() { return loop_; }
  /// Callable from any thread.
  [[nodiscard]] size_t get_tunnel_count() const { return tunnel_count_; }
  /// Of those sent to clients, all of whom are members. Callable from any thread.
  [[nodiscard]] uint64_t get_downlink_datagram_count() const { return downlink_datagram_count_; }

 private:
  Detached serve_tunnel(StreamPointer stream);

  EventLoop loop_;
  TlsContext tls_;
  std::map<uint16_t, SocketAddress> threads_;
  ConnectionTable connections_;
  HandshakePacer handshake_pacer_{loop_};
  std::atomic<size_t> tunnel_count_ = 0;
  std::atomic<uint64_t> downlink_datagram_count_ = 0;
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::thread thread_;
};

}  // namespace cuckoo::platform
