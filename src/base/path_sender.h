#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/datagram.h"
#include "base/scheduler.h"

namespace cuckoo {

/// One way from a client to a mix thread.
struct Path {
  /// The thread's UDP address.
  SocketAddress address;
  /// If set, datagrams go through a TLS connection to this address of the same mixer.
  std::optional<SocketAddress> tunnel;
  /// Paths with different ids use different sockets. Only UDP paths share one, which has id 0.
  uint64_t socket_id = 0;

  [[nodiscard]] bool is_ipv4() const { return tunnel.value_or(address).is_ipv4(); }
};

/// The sending half of a client's sockets.
class PathSender {
 public:
  virtual ~PathSender() = default;
  /// Copies `datagram` and never blocks. A datagram that cannot be sent is dropped.
  virtual void send_on_path(const Path& path, ByteSpan datagram) = 0;
};

/// Opens a socket when a path first uses its id, and closes it once it has long sent nothing.
class SocketTable final : public PathSender {
 public:
  /// Returns null if the path's transport is not available.
  using SocketFactory = std::function<std::unique_ptr<DatagramSender>(const Path&)>;

  SocketTable(const Scheduler& scheduler, SocketFactory factory)
      : scheduler_(scheduler), factory_(std::move(factory)) {}

  void send_on_path(const Path& path, ByteSpan datagram) override;
  void close_sockets() { sockets_.clear(); }

 private:
  struct Entry {
    std::unique_ptr<DatagramSender> socket;
    Time last_sent;
  };

  const Scheduler& scheduler_;
  SocketFactory factory_;
  std::map<uint64_t, Entry> sockets_;
  Time next_sweep_time_ = Time::min();
};

}  // namespace cuckoo
