#include "platform/browser/media_router.h"

#include <charconv>

#include "protocol/packet_type.h"

namespace cuckoo::platform {

void MediaRoute::send_uplink(ByteSpan datagram) {
  if (datagram.size() <= kMaxDatagramBytes && protocol::is_client_packet(datagram))
    socket_->send_datagram(thread_address_, datagram);
}

std::optional<MediaRoute> MediaRouter::open_route(std::string_view target,
                                                  std::function<void(ByteSpan)> handler) {
  if (!target.starts_with(protocol::kBrowserMediaPath)) return std::nullopt;
  target.remove_prefix(protocol::kBrowserMediaPath.size());
  uint16_t port = 0;
  const auto result = std::from_chars(target.data(), target.data() + target.size(), port);
  if (result.ptr != target.data() + target.size()) return std::nullopt;
  const auto thread = threads_.find(port);
  if (thread == threads_.end()) return std::nullopt;
  const auto receive_downlink = [this, address = thread->second, handler = std::move(handler)](
                                    const SocketAddress& source, ByteSpan datagram) {
    if (source != address) return;
    count_downlink_();
    handler(datagram);
  };
  return MediaRoute(create_socket_(receive_downlink), thread->second);
}

}  // namespace cuckoo::platform
