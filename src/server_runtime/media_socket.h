#pragma once

#include <sys/socket.h>

#include <liburing.h>
#undef BLOCK_SIZE
#include <atomic>
#include <memory>
#include <vector>

#include "runtime/files.h"
#include "runtime/native_address.h"
#include "server_runtime/io_experiment.h"

namespace cuckoo::server_runtime {

/// A bound, non-blocking UDP socket that receives and sends in batches, without allocating.
class MediaSocket {
 public:
  static constexpr size_t kBatchSize = 64;

  static Result<std::unique_ptr<MediaSocket>> open(const SocketAddress& address);
  explicit MediaSocket(runtime::FileDescriptor socket);

  /// Calls `handler(source, datagram)` for up to kBatchSize datagrams. Returns whether the batch
  /// was full, so that more may be waiting.
  template <typename Handler>
  bool receive_batch(const Handler& handler) {
    if (kUringReceive) return receive_from_ring(handler);
    const int limit = kUnbatchedReceive ? 1 : kBatchSize;
    const int count = recvmmsg(socket_.get(), incoming_.headers.data(), limit, 0, nullptr);
    for (int index = 0; index < count; ++index) {
      const mmsghdr& header = incoming_.headers[index];
      if ((header.msg_hdr.msg_flags & MSG_TRUNC) != 0) continue;
      const Slot& slot = incoming_.slots[index];
      handler(runtime::to_socket_address(slot.address),
              ByteSpan(slot.bytes.data(), header.msg_len));
    }
    return count == limit;
  }

  template <typename Handler>
  bool receive_from_ring(const Handler& handler) {
    arm_receive();
    io_uring_submit_and_get_events(&receive_ring_);
    for (io_uring_cqe* entry;
         io_uring_cq_ready(&receive_ring_) != 0 && io_uring_peek_cqe(&receive_ring_, &entry) == 0;
         io_uring_cqe_seen(&receive_ring_, entry)) {
      is_armed_ = (entry->flags & IORING_CQE_F_MORE) != 0;
      if (entry->res < 0) continue;
      const int buffer_id = entry->flags >> IORING_CQE_BUFFER_SHIFT;
      auto* message =
          io_uring_recvmsg_validate(ring_buffers_[buffer_id].data(), entry->res, &ring_header_);
      handler(runtime::to_socket_address(
                  *static_cast<runtime::NativeAddress*>(io_uring_recvmsg_name(message))),
              ByteSpan(static_cast<uint8_t*>(io_uring_recvmsg_payload(message, &ring_header_)),
                       message->payloadlen));
      provide_buffer(buffer_id);
    }
    return false;
  }

  /// Copies `datagram` into the batch, and flushes the batch if it is then full.
  void queue_datagram(const SocketAddress& destination, ByteSpan datagram);
  void flush();

  // These are callable from any thread.
  [[nodiscard]] SocketAddress get_address() const;
  /// Datagrams that the kernel dropped because the receive buffer was full.
  [[nodiscard]] uint64_t get_receive_drop_count() const;
  [[nodiscard]] uint64_t get_send_drop_count() const { return send_drop_count_; }

 private:
  struct Slot {
    iovec vector;
    std::array<char, CMSG_SPACE(sizeof(timespec))> control;
    runtime::NativeAddress address;
    std::array<uint8_t, kMaxDatagramBytes> bytes;
  };

  struct Batch {
    Batch();
    std::array<mmsghdr, kBatchSize> headers{};
    std::array<Slot, kBatchSize> slots{};
  };

  static constexpr int kRingBufferCount = 256;
  void arm_receive();
  void provide_buffer(int buffer_id);
  int get_connected_socket(const runtime::NativeAddress& destination);
  void flush_to_ring();
  io_uring receive_ring_{};
  io_uring send_ring_{};
  msghdr ring_header_{.msg_namelen = sizeof(runtime::NativeAddress)};
  alignas(4096) std::array<io_uring_buf, kRingBufferCount> buffer_ring_{};
  std::array<std::array<uint8_t, 1280>, kRingBufferCount> ring_buffers_{};
  bool is_armed_ = false;
  std::vector<runtime::FileDescriptor> connected_sockets_ =
      std::vector<runtime::FileDescriptor>(kConnectedSockets ? 65536 : 0);

  runtime::FileDescriptor socket_;
  Batch incoming_;
  Batch outgoing_;
  size_t outgoing_count_ = 0;
  std::atomic<uint64_t> send_drop_count_ = 0;
};

}  // namespace cuckoo::server_runtime
