#pragma once

#include "base/time.h"
#include "platform/xdp/udp_frame.h"

namespace cuckoo::platform {

/// The next hops that the kernel chose for recent destinations.
///
/// A datagram for which find_next_hop() returns null must be sent through the kernel, and the
/// kernel's choice recorded. Those datagrams also keep the kernel's neighbour entries verified.
class NextHopCache {
 public:
  static constexpr Duration kLifetime = 5s;
  /// This often, one lookup misses on purpose. A changed gateway is then noticed long
  /// before its entries expire.
  static constexpr Duration kProbeInterval = 20ms;

  void prefetch_entry(const SocketAddress& destination);
  const NextHop* find_next_hop(const SocketAddress& destination, Time now);
  /// `next_hop` is empty if the datagram left through another interface. If it differs from the
  /// cached one, every entry with the cached one expires.
  void record_next_hop(const SocketAddress& destination, const std::optional<NextHop>& next_hop,
                       Time now);

 private:
  static constexpr int kIndexBits = 13;
  static constexpr size_t kCandidateCount = 8;

  struct alignas(64) Entry {
    /// Time() if the entry is unused, or a change has expired it.
    Time expiry_time;
    SocketAddress destination;
    NextHop next_hop;
  };

  /// Returns the entries in which `destination` can be.
  std::span<Entry> get_candidates(const SocketAddress& destination);

  std::array<Entry, (1 << kIndexBits) + kCandidateCount> entries_;
  Time next_probe_time_;
};

}  // namespace cuckoo::platform
