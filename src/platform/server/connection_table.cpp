#include "platform/server/connection_table.h"

#include <algorithm>

namespace cuckoo::platform {

bool ConnectionTable::insert_stream(const ClientId& client_id, StreamPointer stream) {
  if (count_ >= max_count_) {
    const auto own = streams_.find(client_id);
    const size_t own_count = own == streams_.end() ? 0 : own->second.size();
    const auto largest = std::ranges::max_element(
        streams_, {}, [](const auto& entry) { return entry.second.size(); });
    if (largest->second.size() < own_count + 2) return false;
    largest->second.front()->close();
    largest->second.pop_front();
    --count_;
  }
  streams_[client_id].push_back(std::move(stream));
  ++count_;
  return true;
}

void ConnectionTable::erase_stream(const ClientId& client_id, const StreamPointer& stream) {
  std::deque<StreamPointer>& streams = streams_[client_id];
  count_ -= std::erase(streams, stream);
  if (streams.empty()) streams_.erase(client_id);
}

void ConnectionTable::close_streams() {
  for (const auto& [client_id, streams] : streams_) {
    for (const StreamPointer& stream : streams) stream->close();
  }
}

ConnectionTable::ClientId get_client_id(SocketAddress address) {
  if (!address.is_ipv4()) std::fill(address.ip.begin() + 8, address.ip.end(), 0);
  return address.ip;
}

}  // namespace cuckoo::platform
