#include "base/path_sender.h"

namespace cuckoo {

void SocketTable::send_on_path(const Path& path, ByteSpan datagram) {
  static constexpr Duration kIdleTimeout = 4s;
  const Time now = scheduler_.now();
  Entry& entry = sockets_[path.socket_id];
  entry.last_sent = now;
  if (!entry.socket) entry.socket = factory_(path);
  if (entry.socket) entry.socket->send_datagram(path.address, datagram);
  if (now < next_sweep_time_) return;
  next_sweep_time_ = now + 1s;
  std::erase_if(sockets_,
                [now](const auto& item) { return now - item.second.last_sent > kIdleTimeout; });
}

}  // namespace cuckoo
