#pragma once

#include "platform/stream.h"

namespace cuckoo::platform {

/// Datagrams on a stream, each after its length as a little-endian uint16. Held by shared_ptr.
class TunnelStream : public std::enable_shared_from_this<TunnelStream> {
 public:
  /// Never blocks. Drops `datagram` while the stream is too far behind for it to be useful.
  void send_datagram(ByteSpan datagram);
  /// Sends what has been queued, and calls `handler` for each datagram until the stream ends, is
  /// malformed or close() is called.
  Future<> run(StreamPointer stream, std::function<void(ByteSpan)> handler);
  void close();
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  Detached write_queued_bytes();

  StreamPointer stream_;
  std::string queued_bytes_;
  bool is_writing_ = false;
  bool is_closed_ = false;
};

/// Removes the whole datagrams from the start of `bytes`, and passes them to `handler`. Returns
/// false at a length that is 0 or above kMaxDatagramBytes.
bool consume_tunnel_datagrams(std::string& bytes, const std::function<void(ByteSpan)>& handler);

}  // namespace cuckoo::platform
