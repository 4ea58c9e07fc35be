#pragma once

#include "platform/xdp/next_hop_cache.h"

namespace cuckoo::platform {

/// Learns next hops from the datagrams that a UDP socket sends. With each transmit timestamp, the
/// kernel returns the finished frame and its interface, so routes, rules and neighbours need no
/// copy in this process.
class NextHopObserver {
 public:
  /// `socket` is bound to `address`, and must outlive this object.
  NextHopObserver(int socket, const SocketAddress& address, int interface_index);

  /// Records up to `max_count` of the frames that the kernel has returned.
  void read_frames(size_t max_count, NextHopCache& cache, Time now);

 private:
  int socket_;
  SocketAddress address_;
  int interface_index_;
  std::optional<uint32_t> last_datagram_id_;
};

}  // namespace cuckoo::platform
