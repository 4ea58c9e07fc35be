#pragma once

#include <atomic>
#include <vector>

#include "platform/server/media_socket.h"
#include "platform/xdp/next_hop_observer.h"
#include "platform/xdp/xdp_program.h"

namespace cuckoo::platform {

/// An AF_XDP socket on one queue of an interface, which carries a mix thread's datagrams past the
/// kernel's network stack, without allocating. The thread's UDP sockets stay open, and carry what
/// this one does not: datagrams that arrive on another queue or interface or while its buffers are
/// full, and those whose next hop is not cached.
///
/// It uses copy mode. In zero-copy mode the queue would receive into this socket's buffers, so a
/// frozen mixer would stop the host's other traffic on that queue.
class XdpSocket {
 public:
  /// `udp_sockets` has at most one socket per family, none on a wildcard address. They and
  /// `program` must outlive the result. `seat_limit` determines the number of receive buffers.
  static Result<std::unique_ptr<XdpSocket>> open(XdpProgram& program, uint32_t queue_index,
                                                 std::span<MediaSocket* const> udp_sockets,
                                                 size_t seat_limit);
  XdpSocket();
  ~XdpSocket();

  /// Passes one batch of datagrams to `mix_loop`. Returns whether more may be waiting. Polls the
  /// queue first. `poll_time` is when the thread began to read its sockets.
  bool receive_batch(MixLoop& mix_loop, Time poll_time);
  /// Copies `datagram` into the batch, and sends the batch if it is then full.
  void queue_datagram(const SocketAddress& destination, ByteSpan datagram);
  /// Also flushes the UDP sockets.
  void flush(Time now);

  // These are callable from any thread.
  [[nodiscard]] uint64_t get_receive_drop_count() const;
  [[nodiscard]] uint64_t get_send_drop_count() const { return send_drop_count_; }
  [[nodiscard]] uint64_t get_received_count() const { return received_count_; }
  [[nodiscard]] uint64_t get_sent_count() const { return sent_count_; }
  /// Datagrams for which the driver ran on another core than the mix thread.
  [[nodiscard]] uint64_t get_cross_core_count() const { return cross_core_count_; }
  /// Of the queue. 0 until a datagram has arrived on it.
  [[nodiscard]] uint32_t get_polled_napi_id() const;
  [[nodiscard]] const std::string& get_interface_name() const {
    return program_->get_interface_name();
  }

 private:
  struct Rings;
  struct Family {
    void send_through_kernel(const SocketAddress& destination, ByteSpan datagram) {
      udp_socket->queue_datagram(destination, datagram);
      ++missed_count;
    }

    MediaSocket* udp_socket;
    std::unique_ptr<MediaSocket> polling_socket;
    SocketAddress address;
    NextHopObserver observer;
    /// Datagrams left to the UDP socket since the last flush.
    size_t missed_count = 0;
  };

  struct QueuedDatagram {
    SocketAddress destination;
    uint16_t size = 0;
    uint64_t buffer_offset = 0;
  };

  /// The kernel sends at most this many frames per system call.
  static constexpr size_t kSendBatchSize = 32;

  Status bind_queue(const std::string& interface_name, uint32_t queue_index, size_t seat_limit);
  std::optional<Family>& get_family(const SocketAddress& address) {
    return families_[address.is_ipv4() ? 0 : 1];
  }
  /// Tells the XDP program how many receive buffers are free.
  void renew_credit();
  void submit_batch();
  void transmit_frames();

  XdpProgram* program_ = nullptr;
  uint32_t queue_index_ = 0;
  uint32_t receive_buffer_count_ = 0;
  std::unique_ptr<Rings> rings_;
  /// IPv4, then IPv6.
  std::array<std::optional<Family>, 2> families_;
  /// In the memory of `rings_`.
  NextHopCache* next_hops_ = nullptr;
  /// A stack, so that the same few buffers stay in the CPU's cache.
  std::vector<uint64_t> free_send_offsets_;
  std::array<QueuedDatagram, kSendBatchSize> batch_;
  size_t batch_size_ = 0;
  Time poll_time_;
  Time flush_time_;
  std::atomic<uint64_t> send_drop_count_ = 0;
  std::atomic<uint64_t> received_count_ = 0;
  std::atomic<uint64_t> sent_count_ = 0;
  std::atomic<uint64_t> cross_core_count_ = 0;
};

}  // namespace cuckoo::platform
