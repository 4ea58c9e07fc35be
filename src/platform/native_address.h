#pragma once

#include <netinet/in.h>

#include <cstring>

#include "base/datagram.h"

namespace cuckoo::platform {

/// A SocketAddress in the kernel's format.
union NativeAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;

  [[nodiscard]] socklen_t get_size() const {
    return generic.sa_family == AF_INET ? sizeof(ipv4) : sizeof(ipv6);
  }
};

inline constexpr size_t kMappedIpv4Offset = 12;

inline NativeAddress to_native_address(const SocketAddress& address) {
  NativeAddress native{};
  if (address.is_ipv4()) {
    native.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&native.ipv4.sin_addr, &address.ip[kMappedIpv4Offset], sizeof(in_addr));
  } else {
    native.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&native.ipv6.sin6_addr, address.ip.data(), sizeof(in6_addr));
  }
  return native;
}

inline SocketAddress to_socket_address(const NativeAddress& native) {
  SocketAddress address;
  if (native.generic.sa_family == AF_INET) {
    address.ip[kMappedIpv4Offset - 2] = address.ip[kMappedIpv4Offset - 1] = 0xff;
    std::memcpy(&address.ip[kMappedIpv4Offset], &native.ipv4.sin_addr, sizeof(in_addr));
    address.port = ntohs(native.ipv4.sin_port);
  } else {
    std::memcpy(address.ip.data(), &native.ipv6.sin6_addr, sizeof(in6_addr));
    address.port = ntohs(native.ipv6.sin6_port);
  }
  return address;
}

/// `Endpoint` is an Asio TCP or UDP endpoint.
template <typename Endpoint>
Endpoint to_endpoint(const SocketAddress& address) {
  const NativeAddress native = to_native_address(address);
  Endpoint endpoint;
  std::memcpy(endpoint.data(), &native, native.get_size());
  return endpoint;
}

template <typename Endpoint>
SocketAddress from_endpoint(const Endpoint& endpoint) {
  NativeAddress native{};
  std::memcpy(&native, endpoint.data(), endpoint.size());
  return to_socket_address(native);
}

}  // namespace cuckoo::platform
