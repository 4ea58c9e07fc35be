#include "client/session/browser_url.h"

#include <fmt/core.h>

#include "protocol/packet_type.h"

namespace cuckoo::session {
namespace {

std::optional<SocketAddress> find_media_address(const pb::MixerEndpoint& mixer, bool is_ipv4) {
  for (const std::string& text : mixer.media_addresses()) {
    const Result<SocketAddress> address = parse_socket_address(text);
    if (address && address->is_ipv4() == is_ipv4) return *address;
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_browser_url(const pb::Placement& placement, const Path& path) {
  for (const pb::MixerEndpoint& mixer : placement.mixers()) {
    if (!mixer.has_browser_port() ||
        find_media_address(mixer, path.address.is_ipv4()) != path.address)
      continue;
    SocketAddress server = find_media_address(mixer, path.is_ipv4()).value_or(path.address);
    server.port = mixer.browser_port();
    std::string base = (path.tunnel ? "ws://" : "https://") + format_socket_address(server);
    if (path.tunnel && mixer.has_websocket_url()) base = mixer.websocket_url();
    // As in a tunnel, the port of its first address names the thread.
    const Result<SocketAddress> thread = parse_socket_address(mixer.media_addresses(0));
    if (thread) return fmt::format("{}{}{}", base, protocol::kBrowserMediaPath, thread->port);
  }
  return std::nullopt;
}

}  // namespace cuckoo::session
