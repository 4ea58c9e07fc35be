#include "app/local_cluster/lan_access.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <fmt/ranges.h>
#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <cstring>

#include "app/local_cluster/credentials.h"
#include "base/text.h"

namespace cuckoo::local_cluster {
namespace {

/// Returns this machine's IPv4 addresses on the interfaces that have all of `flags`.
std::vector<std::string> list_interface_ips(unsigned flags) {
  ifaddrs* interfaces = nullptr;
  std::vector<std::string> ips;
  if (getifaddrs(&interfaces) != 0) return ips;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET ||
        (entry->ifa_flags & flags) != flags)
      continue;
    sockaddr_in address{};
    std::memcpy(&address, entry->ifa_addr, sizeof(address));
    std::array<char, INET_ADDRSTRLEN> text{};
    ips.emplace_back(inet_ntop(AF_INET, &address.sin_addr, text.data(), text.size()));
  }
  freeifaddrs(interfaces);
  return ips;
}

}  // namespace

Result<std::string> find_lan_ip() {
  const std::vector<std::string> ips = list_interface_ips(IFF_RUNNING | IFF_BROADCAST);
  if (!ips.empty()) return ips.front();
  return Error{ErrorCode::kUnavailable,
               "--lan found no network with an IPv4 address; connect to one, or pass --lan-ip"};
}

Status enable_lan_access(LocalCluster& cluster, const std::filesystem::path& secrets_directory,
                         const std::string& ip) {
  if (const auto ips = list_interface_ips(IFF_UP); std::ranges::count(ips, ip) == 0) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("--lan-ip is {}, but this machine's IPv4 addresses are {}",
                             quote_text(ip), fmt::join(ips, ", "))};
  }
  const Result<platform::TlsFiles> files =
      provide_server_certificate(secrets_directory / ("lan-" + ip), ip);
  if (!files) return files.error();
  const auto replace_ip = [&ip](std::string& address) {
    address.replace(0, address.rfind(':'), ip);
  };
  config::ClientConfig& client = cluster.get_client_config();
  client.ca_file = files->ca_file;
  client.coordinators.clear();
  for (LocalCluster::Node& node : cluster.get_nodes()) {
    config::NodeConfig& config = node.config;
    config.tls_cert_file = files->certificate_file;
    config.tls_key_file = files->key_file;
    if (config.role == config::Role::kMixer) {
      replace_ip(config.media_listen.front());
      config.websocket_url = fmt::format("wss://{}:{}", ip, config.browser_port);
    } else if (config.role == config::Role::kCoordinator) {
      replace_ip(config.api_listen);
      client.coordinators.push_back("https://" + config.api_listen);
    }
  }
  return {};
}

}  // namespace cuckoo::local_cluster
