#include "app/node/tunnel_listeners.h"

#include <algorithm>

#include "app/config/addresses.h"

namespace cuckoo::node {
namespace {

Result<std::vector<SocketAddress>> parse_family_addresses(std::string_view key,
                                                          const std::vector<std::string>& texts) {
  std::vector<SocketAddress> addresses;
  for (const std::string& text : texts) {
    const Result<SocketAddress> address = config::parse_address_setting(key, text);
    if (!address) return address.error();
    if (std::ranges::count(addresses, address->is_ipv4(), &SocketAddress::is_ipv4) > 0)
      return config::make_setting_error(key, "has two addresses of one family");
    addresses.push_back(*address);
  }
  return addresses;
}

std::optional<SocketAddress> find_same_family(const std::vector<SocketAddress>& addresses,
                                              const SocketAddress& other) {
  const auto address = std::ranges::find(addresses, other.is_ipv4(), &SocketAddress::is_ipv4);
  return address == addresses.end() ? std::nullopt : std::optional(*address);
}

}  // namespace

Result<std::vector<SocketAddress>> open_tunnel_listeners(const config::NodeConfig& config,
                                                         platform::TunnelRelay& relay) {
  const bool has_own_ports = !config.tunnel_listen.empty();
  const auto listen_addresses = parse_family_addresses(
      "tunnel_listen", has_own_ports ? config.tunnel_listen : config.media_listen);
  if (!listen_addresses) return listen_addresses.error();
  const auto tunnel_advertise = parse_family_addresses("tunnel_advertise", config.tunnel_advertise);
  if (!tunnel_advertise) return tunnel_advertise.error();
  const auto media_advertise = parse_family_addresses("media_advertise", config.media_advertise);
  if (!media_advertise) return media_advertise.error();
  for (const SocketAddress& address : *tunnel_advertise) {
    if (address.port == 0 || !find_same_family(*listen_addresses, address)) {
      return config::make_setting_error(
          "tunnel_advertise", format_socket_address(address) +
                                  " needs a port and a tunnel_listen address of that family");
    }
  }

  std::vector<SocketAddress> advertised_addresses;
  for (const SocketAddress& listen_address : *listen_addresses) {
    const Result<SocketAddress> bound = relay.listen(listen_address);
    if (!bound) return config::make_setting_error("tunnel_listen", bound.error().message);
    SocketAddress address = find_same_family(*media_advertise, *bound).value_or(*bound);
    if (has_own_ports) address.port = bound->port;
    address = find_same_family(*tunnel_advertise, *bound).value_or(address);
    if (config::is_wildcard(address)) {
      return config::make_setting_error(
          "tunnel_advertise",
          "must give an address that clients can reach for " + format_socket_address(*bound));
    }
    advertised_addresses.push_back(address);
  }
  return advertised_addresses;
}

SocketAddress get_local_address(SocketAddress address) {
  if (config::is_wildcard(address))
    address.ip = parse_socket_address(address.is_ipv4() ? "127.0.0.1:0" : "[::1]:0")->ip;
  return address;
}

}  // namespace cuckoo::node
