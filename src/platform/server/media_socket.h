#pragma once

#include <sys/socket.h>

#include <atomic>
#include <memory>

#include "base/mix_loop.h"
#include "platform/files.h"
#include "platform/native_address.h"

namespace cuckoo::platform {

/// A bound, non-blocking UDP socket that receives and sends in batches, without allocating.
class MediaSocket {
 public:
  static constexpr size_t kBatchSize = 64;

  static Result<std::unique_ptr<MediaSocket>> open(const SocketAddress& address);
  explicit MediaSocket(platform::FileDescriptor socket);

  /// Passes up to kBatchSize datagrams to `mix_loop`, with the kernel's arrival times. Returns
  /// whether the batch was full, so that more may be waiting.
  bool receive_batch(MixLoop& mix_loop);

  /// Copies `datagram` into the batch, and flushes the batch if it is then full.
  void queue_datagram(const SocketAddress& destination, ByteSpan datagram);
  void flush();

  // These are callable from any thread.
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  [[nodiscard]] SocketAddress get_address() const { return address_; }
  /// Datagrams that the kernel dropped because the receive buffer was full.
  [[nodiscard]] uint64_t get_receive_drop_count() const;
  /// Datagrams received from another IP address than the socket's own.
  [[nodiscard]] uint64_t get_remote_received_count() const { return remote_received_count_; }
  [[nodiscard]] uint64_t get_send_drop_count() const { return send_drop_count_; }

 private:
  struct Slot {
    iovec vector;
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(timespec))> control;
    platform::NativeAddress address;
    std::array<uint8_t, kMaxDatagramBytes> bytes;
  };

  struct Batch {
    Batch();
    std::array<mmsghdr, kBatchSize> headers{};
    std::array<Slot, kBatchSize> slots{};
  };

  platform::FileDescriptor socket_;
  const SocketAddress address_;
  Batch incoming_;
  Batch outgoing_;
  size_t outgoing_count_ = 0;
  /// When the receive queue was last seen empty.
  Time drained_time_;
  std::atomic<uint64_t> remote_received_count_ = 0;
  std::atomic<uint64_t> send_drop_count_ = 0;
};

}  // namespace cuckoo::platform
