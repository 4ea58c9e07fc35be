#pragma once

#include <map>

#include "base/datagram.h"
#include "platform/files.h"

namespace cuckoo::local_cluster {

/// Assigns the TCP and UDP ports of one cluster. While it lives, no other allocator on this machine
/// assigns the same ones, so a node that restarts finds its ports free.
class PortAllocator {
 public:
  /// Assigns ports upward from `base.port`. If that is 0, assigns any free ports below the
  /// ephemeral range.
  explicit PortAllocator(const SocketAddress& base);

  /// Returns the address of the first of `count` consecutive ports.
  Result<SocketAddress> allocate_ports(size_t count);
  Result<SocketAddress> reserve_port(size_t port);

 private:
  SocketAddress base_;
  size_t next_port_;
  std::map<size_t, platform::FileDescriptor> locks_;
};

}  // namespace cuckoo::local_cluster
