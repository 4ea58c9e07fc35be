#include "app/config/addresses.h"

#include "app/config/node_config.h"
#include "platform/native_address.h"

namespace cuckoo::config {

Result<SocketAddress> parse_address_setting(std::string_view key, std::string_view text) {
  Result<SocketAddress> address = parse_socket_address(text);
  if (!address) return make_setting_error(key, address.error().message);
  return address;
}

bool is_loopback(const SocketAddress& address) {
  const platform::NativeAddress native = platform::to_native_address(address);
  return address.is_ipv4() ? address.ip[platform::kMappedIpv4Offset] == IN_LOOPBACKNET
                           : IN6_IS_ADDR_LOOPBACK(&native.ipv6.sin6_addr);
}

bool is_loopback_host(std::string_view address) {
  const Result<SocketAddress> ip_address = parse_socket_address(address);
  return ip_address ? is_loopback(*ip_address) : address.starts_with("localhost:");
}

bool is_wildcard(const SocketAddress& address) {
  const platform::NativeAddress native = platform::to_native_address(address);
  return address.is_ipv4() ? native.ipv4.sin_addr.s_addr == INADDR_ANY
                           : IN6_IS_ADDR_UNSPECIFIED(&native.ipv6.sin6_addr);
}

}  // namespace cuckoo::config
