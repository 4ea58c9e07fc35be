#pragma once

#include <optional>

#include "base/datagram.h"

// Ethernet frames that carry one UDP datagram, without VLAN tags, IPv4 options, IPv6 extension
// headers or fragmentation.

namespace cuckoo::platform {

/// Ethernet, IPv6 and UDP.
inline constexpr size_t kMaxFrameHeaderBytes = 14 + 40 + 8;

/// The header fields that depend on the route to a destination.
struct NextHop {
  bool operator==(const NextHop&) const = default;

  /// The destination, then the source.
  std::array<uint8_t, 12> mac_addresses{};
  uint8_t hop_limit = 0;
};

struct UdpFrame {
  NextHop next_hop;
  SocketAddress source;
  SocketAddress destination;
  ByteSpan payload;
};

/// Returns nothing for another kind of frame, a wrong length or checksum, or a source address that
/// cannot be a remote host's. The payload points into `bytes`.
std::optional<UdpFrame> parse_udp_frame(ByteSpan bytes);

/// Writes the headers in front of the payload, which is in `buffer` from kMaxFrameHeaderBytes on,
/// and returns the frame. Both addresses must have one family.
ByteSpan write_frame_headers(const UdpFrame& frame, uint8_t* buffer);

}  // namespace cuckoo::platform
