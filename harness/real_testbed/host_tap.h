#pragma once

#include <thread>

#include "harness/load/host_layout.h"
#include "harness/load/shard_group.h"
#include "harness/tap/packet_tap.h"

namespace cuckoo::load {

/// The tap of one host in a run on several. It times the packets between this host's mixers and
/// the other hosts' clients, and gets those of its own clients from the other hosts.
class HostTap {
 public:
  /// Taps the interface that has this shard's address, on a thread of its own.
  static Result<std::unique_ptr<HostTap>> start_tap(const std::vector<SocketAddress>& addresses,
                                                    ShardGroup& shards);
  HostTap(tap::PacketTap tap, std::vector<SocketAddress> addresses, ShardGroup& shards);

  /// Stops the tap, and sends each other shard its packets.
  Future<Status> send_packets();
  /// Call once every shard's send_packets() has resolved.
  Status merge_packets(const HostLayout& layout, history::History& history, size_t thread_count);

 private:
  tap::PacketTap tap_;
  std::vector<SocketAddress> addresses_;
  ShardGroup& shards_;
  Status status_;
  std::jthread thread_;
};

}  // namespace cuckoo::load
