#pragma once

#include <sys/socket.h>

#include "harness/load/testbed.h"
#include "platform/files.h"
#include "platform/native_address.h"

namespace cuckoo::load {

/// The UDP endpoints of one thread's clients. With a `network`, each client has an IP address of
/// its own from it, and many clients share a socket, which is read in batches. Without one, each
/// has a socket. No socket is connected, so no ICMP error tells a client that a mixer is gone.
class ClientSockets {
 public:
  /// The first failure is stored in `status`.
  ClientSockets(std::optional<ClientNetworkPrefix> network, Status& status);

  /// As ClientHost::open_socket(). The result must not outlive this object.
  std::unique_ptr<DatagramSender> open_endpoint(const WorkingSet& working_set,
                                                ClientHost::DatagramHandler handler);
  /// Empties every socket. `wall_clock_offset` is CLOCK_REALTIME, which the kernel's timestamps
  /// use, minus the monotonic clock.
  void receive_datagrams(Duration wall_clock_offset);

  [[nodiscard]] size_t get_endpoint_count() const { return endpoint_count_; }
  [[nodiscard]] int64_t get_sent_count() const { return sent_count_; }

 private:
  class Endpoint;
  class Socket;

  static constexpr size_t kBatchSize = 64;

  struct Message {
    platform::NativeAddress source{};
    iovec vector{};
    alignas(
        cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in_pktinfo)) +
                                      CMSG_SPACE(sizeof(uint32_t))> control{};
    std::array<uint8_t, kMaxDatagramBytes> bytes{};
  };

  /// Returns a socket of `family` with a free address.
  std::shared_ptr<Socket> acquire_socket(int family);
  void reset_header(size_t index);
  /// Returns the number of datagrams read, at most kBatchSize.
  size_t receive_batch(Socket& socket, Duration wall_clock_offset);
  void report_failure(Error error);

  std::optional<ClientNetworkPrefix> network_;
  Status& status_;
  /// Lists the sockets of one client each.
  platform::FileDescriptor epoll_;
  /// These are few, and nearly always hold a datagram, so all are read in every pass.
  std::vector<Socket*> shared_sockets_;
  std::weak_ptr<Socket> newest_socket_;
  std::vector<Message> messages_{kBatchSize};
  std::array<mmsghdr, kBatchSize> headers_{};
  size_t endpoint_count_ = 0;
  int64_t sent_count_ = 0;
};

}  // namespace cuckoo::load
