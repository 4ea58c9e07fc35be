#pragma once

#include <array>
#include <compare>
#include <string>

#include "base/bytes.h"
#include "base/result.h"

namespace cuckoo {

/// No datagram is larger, so none is fragmented.
inline constexpr size_t kMaxDatagramBytes = 1200;

struct SocketAddress {
  /// IPv6 in network byte order. IPv4 is held as ::ffff:a.b.c.d.
  std::array<uint8_t, 16> ip{};
  uint16_t port = 0;

  [[nodiscard]] bool is_ipv4() const;
  auto operator<=>(const SocketAddress&) const = default;
};

/// Parses "1.2.3.4:5" or "[::1]:5". Host names are not resolved.
Result<SocketAddress> parse_socket_address(std::string_view text);
std::string format_socket_address(const SocketAddress& address);

/// The sending half of a UDP socket.
class DatagramSender {
 public:
  virtual ~DatagramSender() = default;
  /// Copies `datagram` and never blocks. A datagram that cannot be sent is dropped.
  virtual void send_datagram(const SocketAddress& destination, ByteSpan datagram) = 0;
};

}  // namespace cuckoo
