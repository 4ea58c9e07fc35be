#pragma once

#include "base/path_sender.h"
#include "protocol/room.pb.h"

namespace cuckoo::wasm {

/// A browser's connections to the mixers, one per path. The host opens each, and reopens it.
class HostSockets final : public PathSender {
 public:
  HostSockets(const Scheduler& scheduler, std::function<const pb::Placement&()> get_placement);

  void send_on_path(const Path& path, ByteSpan datagram) override;
  void close_sockets() { table_.close_sockets(); }

 private:
  SocketTable table_;
  /// Mixers can share UDP socket 0, but not a connection. These ids replace it; PathSelector's
  /// other ids are above 2^32.
  std::map<SocketAddress, uint64_t> first_socket_ids_;
};

}  // namespace cuckoo::wasm
