#pragma once

#include <optional>
#include <vector>

#include "base/datagram.h"
#include "platform/event_loop.h"

// Mixers advertise IP addresses, for which DNS64 synthesizes nothing. So a client on an IPv6-only
// network finds the translator's prefix (RFC 7050), and embeds those addresses itself (RFC 6052).

namespace cuckoo::platform {

struct Nat64Prefix {
  /// Zero after `byte_count` bytes.
  std::array<uint8_t, 16> ip{};
  size_t byte_count = 12;

  [[nodiscard]] SocketAddress embed_address(const SocketAddress& ipv4_address) const;
  /// Empty if `ipv6_address` is no result of embed_address().
  [[nodiscard]] std::optional<SocketAddress> extract_address(
      const SocketAddress& ipv6_address) const;
};

/// `addresses` are those of ipv4only.arpa.
std::optional<Nat64Prefix> find_nat64_prefix(const std::vector<SocketAddress>& addresses);

/// True if `address` is IPv4 and has no route, while the IPv6 Internet has one. Sends no packet.
bool needs_nat64(const SocketAddress& address);

/// Asks the system's resolver. Empty if the network has no DNS64, or after `deadline`.
Future<std::optional<Nat64Prefix>> discover_nat64_prefix(EventLoop& loop, Time deadline);

/// The current network's prefix, for callers that cannot wait. Create it with std::make_shared.
class Nat64PrefixCache : public std::enable_shared_from_this<Nat64PrefixCache> {
 public:
  explicit Nat64PrefixCache(EventLoop& loop) : loop_(loop) {}

  /// Starts a discovery if one is due and `address` needs it. Returns at once.
  void refresh_prefix(const SocketAddress& address);
  [[nodiscard]] const std::optional<Nat64Prefix>& get_prefix() const { return prefix_; }

 private:
  EventLoop& loop_;
  std::optional<Nat64Prefix> prefix_;
  Time next_refresh_time_ = Time::min();
};

}  // namespace cuckoo::platform
