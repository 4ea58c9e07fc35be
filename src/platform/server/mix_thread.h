#pragma once

#include <thread>

#include "base/metrics.h"
#include "base/mix_loop.h"
#include "platform/server/media_socket.h"
#include "platform/server/xdp_socket.h"

namespace cuckoo::platform {

/// Drives one MixLoop on its own thread, and is that loop's socket.
class MixThread final : public DatagramSender {
 public:
  /// Opens the socket of `address`'s family, and returns the bound address. Call before start().
  Result<SocketAddress> listen(const SocketAddress& address);
  /// Moves the traffic of the open sockets to AF_XDP on one queue. Call before start().
  Status enable_xdp(XdpProgram& program, uint32_t queue_index, size_t seat_limit);

  /// Runs `mix_loop` on `cores` (empty: on any) until this object is destroyed.
  void start(MixLoop& mix_loop, size_t thread_index, std::vector<int> cores);

  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override;

  /// The elapsed time of all finished iterations. Unlike CPU time, it includes what the hypervisor
  /// and interrupts took from them. Call it only from the mix loop.
  [[nodiscard]] Duration get_busy_time() const { return busy_time_; }
  /// Callable from any thread after start().
  void collect_metrics(Metrics& metrics) const;
  /// With AF_XDP, moves the queue's NAPI thread to this thread's core once the queue is known.
  /// Fails if the driver has run on another core since the previous call. One other thread calls it
  /// periodically after start().
  Status check_receive_core();
  /// With AF_XDP, fails if most remote datagrams since the previous call have bypassed it, or if
  /// its queue is not polled. The same thread calls it.
  Status check_receive_queue();

 private:
  /// Returns the time at which it finished.
  Time receive_datagrams(MixLoop& mix_loop);
  /// Returns when the next iteration is due.
  Time run_iteration(MixLoop& mix_loop);

  /// IPv4, then IPv6. Either can be null.
  std::array<std::unique_ptr<MediaSocket>, 2> sockets_;
  std::unique_ptr<XdpSocket> xdp_socket_;
  size_t thread_index_ = 0;
  /// Set if the thread is pinned to one core.
  std::optional<int> core_;
  /// As of the last check_receive_core().
  uint32_t napi_id_ = 0;
  uint64_t cross_core_count_ = 0;
  /// As of the last check_receive_queue().
  uint64_t xdp_count_ = 0;
  uint64_t bypass_count_ = 0;
  Duration busy_time_{};
  clockid_t cpu_clock_{};
  std::jthread thread_;
};

}  // namespace cuckoo::platform
