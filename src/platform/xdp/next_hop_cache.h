#pragma once

#include <vector>

#include "base/time.h"
#include "platform/xdp/udp_frame.h"

namespace cuckoo::platform {

/// The next hops that the kernel chose for recent destinations. Allocates only when constructed.
///
/// A datagram for which find_next_hop() returns null must be sent through the kernel, and the
/// kernel's choice recorded. Those datagrams also keep the kernel's neighbour entries verified.
class NextHopCache {
 public:
  static constexpr Duration kLifetime = 5s;
  /// At least this often, one lookup misses on purpose. A changed gateway is then noticed long
  /// before its entries expire.
  static constexpr Duration kProbeInterval = 20ms;

  NextHopCache();

  const NextHop* find_next_hop(const SocketAddress& destination, Time now);
  /// `next_hop` is empty if the datagram left through another interface. If it differs from the
  /// cached one, every entry with the cached one expires.
  void record_next_hop(const SocketAddress& destination, const std::optional<NextHop>& next_hop,
                       Time now);

 private:
  struct Entry {
    Time expiry_time;
    SocketAddress destination;
    NextHop next_hop;
  };

  /// Returns the entries in which `destination` can be.
  std::span<Entry> get_candidates(const SocketAddress& destination);

  std::vector<Entry> entries_;
  Time next_probe_time_;
};

}  // namespace cuckoo::platform
