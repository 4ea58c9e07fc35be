#pragma once

#include "base/datagram.h"
#include "base/time.h"

namespace cuckoo {

/// The logic of one mix thread, which owns one UDP socket and its rooms. Neither function
/// allocates, locks or blocks. The driver loops: pass on every datagram that has arrived, call
/// poll(), flush what was sent, and sleep until the returned time. Arrivals need not wake it.
class MixLoop {
 public:
  virtual ~MixLoop() = default;
  /// An optional hint that `datagrams` will be received next.
  virtual void prefetch_receivers(std::span<const ByteSpan> /*datagrams*/) {}
  /// `arrival_time` may be the kernel's timestamp.
  virtual void receive_datagram(Time arrival_time, const SocketAddress& source,
                                ByteSpan datagram) = 0;
  /// Does one bounded batch of work. Returns when to poll next, which may be at once.
  virtual Time poll(Time now) = 0;
};

}  // namespace cuckoo
