#pragma once

#include <deque>
#include <map>

#include "platform/stream.h"

namespace cuckoo::platform {

/// A server's connections, by client. One client can use the whole limit, as a proxy must, but only
/// until another client needs a connection.
class ConnectionTable {
 public:
  using ClientId = decltype(SocketAddress::ip);

  explicit ConnectionTable(size_t max_count) : max_count_(max_count) {}

  /// At the limit, closes the oldest stream of the client that has the most. Returns false instead
  /// if that would leave it with fewer than `client_id`.
  bool insert_stream(const ClientId& client_id, StreamPointer stream);
  /// Does nothing if `stream` has been replaced.
  void erase_stream(const ClientId& client_id, const StreamPointer& stream);
  void close_streams();

 private:
  size_t max_count_;
  size_t count_ = 0;
  std::map<ClientId, std::deque<StreamPointer>> streams_;
};

/// An IPv4 address, or the /64 prefix that one IPv6 subscriber has.
ConnectionTable::ClientId get_client_id(SocketAddress address);

}  // namespace cuckoo::platform
