#include "platform/nat64.h"

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

#include "platform/name_resolution.h"
#include "platform/native_address.h"

namespace cuckoo::platform {
namespace {

/// A device can move to a network with another prefix.
constexpr Duration kNat64RefreshInterval = 2s;

/// Byte 8 of an IPv6 address is reserved, so the IPv4 address skips it.
size_t get_embedded_byte_index(size_t prefix_byte_count, size_t ipv4_byte_index) {
  const size_t index = prefix_byte_count + ipv4_byte_index;
  return prefix_byte_count <= 8 && index >= 8 ? index + 1 : index;
}

bool has_route(const SocketAddress& address) {
  const NativeAddress native = to_native_address(address);
  const int descriptor = socket(native.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return false;
  const bool is_connected = connect(descriptor, &native.generic, native.get_size()) == 0;
  close(descriptor);
  return is_connected;
}

}  // namespace

SocketAddress Nat64Prefix::embed_address(const SocketAddress& ipv4_address) const {
  SocketAddress address{ip, ipv4_address.port};
  for (size_t index = 0; index < 4; ++index) {
    address.ip.at(get_embedded_byte_index(byte_count, index)) =
        ipv4_address.ip.at(kMappedIpv4Offset + index);
  }
  return address;
}

std::optional<SocketAddress> Nat64Prefix::extract_address(const SocketAddress& ipv6_address) const {
  SocketAddress address{.port = ipv6_address.port};
  address.ip[kMappedIpv4Offset - 2] = address.ip[kMappedIpv4Offset - 1] = 0xff;
  for (size_t index = 0; index < 4; ++index) {
    address.ip.at(kMappedIpv4Offset + index) =
        ipv6_address.ip.at(get_embedded_byte_index(byte_count, index));
  }
  if (embed_address(address) != ipv6_address) return std::nullopt;
  return address;
}

std::optional<Nat64Prefix> find_nat64_prefix(const std::vector<SocketAddress>& addresses) {
  const std::array well_known_addresses = {*parse_socket_address("192.0.0.170:0"),
                                           *parse_socket_address("192.0.0.171:0")};
  for (const SocketAddress& address : addresses) {
    if (address.is_ipv4()) continue;
    // The suffix must be zero, so a prefix that itself contains those bytes matches only once.
    for (const size_t byte_count : {12, 8, 7, 6, 5, 4}) {
      Nat64Prefix prefix{.byte_count = byte_count};
      std::copy_n(address.ip.begin(), byte_count, prefix.ip.begin());
      const std::optional<SocketAddress> embedded = prefix.extract_address({address.ip});
      if (embedded && std::ranges::count(well_known_addresses, *embedded) != 0) return prefix;
    }
  }
  return std::nullopt;
}

bool needs_nat64(const SocketAddress& address) {
  // Any global address shows a default route.
  return address.is_ipv4() && !has_route(address) && has_route({.ip = {0x20}, .port = 1});
}

Future<std::optional<Nat64Prefix>> discover_nat64_prefix(EventLoop& loop, Time deadline) {
  auto lookup = resolve_host(loop, "ipv4only.arpa.", deadline);
  const Result<std::vector<SocketAddress>> addresses = co_await lookup;
  if (!addresses) co_return std::nullopt;
  co_return find_nat64_prefix(*addresses);
}

void Nat64PrefixCache::refresh_prefix(const SocketAddress& address) {
  if (loop_.now() < next_refresh_time_) return;
  next_refresh_time_ = loop_.now() + (prefix_ ? kNat64RefreshInterval : kNat64RefreshInterval / 8);
  if (!needs_nat64(address)) return;
  discover_nat64_prefix(loop_, loop_.now() + kNat64RefreshInterval)
      .then([self = shared_from_this()](const std::optional<Nat64Prefix>& prefix) {
        if (prefix) self->prefix_ = prefix;
      });
}

}  // namespace cuckoo::platform
