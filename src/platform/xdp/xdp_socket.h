#pragma once

#include <atomic>

#include "mixer/realtime/mix_loop.h"
#include "platform/xdp/next_hop_observer.h"
#include "platform/xdp/xdp_program.h"

namespace cuckoo::platform {

/// An AF_XDP socket on one queue of an interface, which carries a mix thread's datagrams past the
/// kernel's network stack, without allocating. The thread's UDP sockets stay open, and carry what
/// this one does not: datagrams that arrive on another queue or interface, and those whose next hop
/// is not cached.
///
/// It uses copy mode. In zero-copy mode the queue would receive into this socket's buffers, so a
/// frozen mixer would stop the host's other traffic on that queue.
class XdpSocket {
 public:
  struct UdpSocket {
    int descriptor;
    /// Not a wildcard.
    SocketAddress address;
  };

  /// `udp_sockets` has at most one socket per family. They must outlive the result.
  static Result<std::unique_ptr<XdpSocket>> open(XdpProgram& program, uint32_t queue_index,
                                                 std::span<const UdpSocket> udp_sockets);
  XdpSocket();
  ~XdpSocket();

  /// Passes one batch of datagrams to `mix_loop`. Returns whether more may be waiting.
  bool receive_batch(mixer::MixLoop& mix_loop);
  /// Returns false if the caller must send `datagram` through its UDP socket.
  bool queue_datagram(const SocketAddress& destination, ByteSpan datagram);
  /// Call after flushing the UDP sockets.
  void flush(Time now);

  // These are callable from any thread.
  [[nodiscard]] uint64_t get_receive_drop_count() const;
  [[nodiscard]] uint64_t get_send_drop_count() const { return send_drop_count_; }
  [[nodiscard]] uint64_t get_received_count() const { return received_count_; }
  [[nodiscard]] uint64_t get_sent_count() const { return sent_count_; }

 private:
  struct Rings;
  struct Family {
    SocketAddress address;
    NextHopObserver observer;
    /// Datagrams left to the UDP socket since the last flush.
    size_t missed_count = 0;
  };

  Status bind_queue(const std::string& interface_name, uint32_t queue_index);
  void transmit_frames();

  std::unique_ptr<Rings> rings_;
  /// IPv4, then IPv6.
  std::array<std::optional<Family>, 2> families_;
  NextHopCache next_hops_;
  /// A stack, so that the same few buffers stay in the CPU's cache.
  std::vector<uint64_t> free_send_offsets_;
  uint32_t queued_count_ = 0;
  Time flush_time_;
  std::atomic<uint64_t> send_drop_count_ = 0;
  std::atomic<uint64_t> received_count_ = 0;
  std::atomic<uint64_t> sent_count_ = 0;
};

}  // namespace cuckoo::platform
