#include "base/datagram.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/text.h"

namespace cuckoo {
namespace {
constexpr std::array<uint8_t, 12> kIpv4Prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
}  // namespace

bool SocketAddress::is_ipv4() const {
  return std::equal(kIpv4Prefix.begin(), kIpv4Prefix.end(), ip.begin());
}

Result<SocketAddress> parse_socket_address(std::string_view text) {
  SocketAddress address;
  const size_t colon = text.rfind(':');
  const std::string host(text.substr(0, colon));
  const std::string_view port = text.substr(colon + 1);
  const auto [end, error] = std::from_chars(port.data(), port.data() + port.size(), address.port);
  bool is_valid = error == std::errc() && end == port.data() + port.size();
  if (host.starts_with('[') && host.ends_with(']')) {
    is_valid &=
        inet_pton(AF_INET6, host.substr(1, host.size() - 2).c_str(), address.ip.data()) == 1;
  } else {
    std::ranges::copy(kIpv4Prefix, address.ip.begin());
    is_valid &= inet_pton(AF_INET, host.c_str(), &address.ip[kIpv4Prefix.size()]) == 1;
  }
  if (is_valid) return address;
  return Error{
      ErrorCode::kInvalidArgument,
      fmt::format("address {} is not of the form IPv4:PORT or [IPv6]:PORT", quote_text(text))};
}

std::string format_socket_address(const SocketAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> host{};
  if (address.is_ipv4()) {
    inet_ntop(AF_INET, &address.ip[kIpv4Prefix.size()], host.data(), host.size());
    return fmt::format("{}:{}", host.data(), address.port);
  }
  inet_ntop(AF_INET6, address.ip.data(), host.data(), host.size());
  return fmt::format("[{}]:{}", host.data(), address.port);
}

}  // namespace cuckoo
