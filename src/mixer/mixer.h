#pragma once

#include <memory>
#include <vector>

#include "common/datagram.h"
#include "common/metrics.h"
#include "metadata/node_directory.h"
#include "mixing/mix_engine.h"
#include "protocol/crypto.h"
#include "song_clock/deadline_controller.h"

namespace cuckoo::mixer {

/// The logic of one mix thread, which owns one UDP socket and its rooms. Neither function
/// allocates, locks or blocks. The driver loops: pass on every datagram that has arrived, call
/// poll(), flush what was sent, and sleep until the returned time. Arrivals need not wake it.
class MixLoop {
 public:
  virtual ~MixLoop() = default;
  virtual void receive_datagram(Time now, const SocketAddress& source, ByteSpan datagram) = 0;
  /// Does one bounded batch of work. Returns when to poll next, which may be at once.
  virtual Time poll(Time now) = 0;
};

struct MixThreadOptions {
  /// Used only from that mix thread.
  DatagramSender* socket = nullptr;
  /// At most one per address family. Other mixers send heartbeats to the first.
  std::vector<SocketAddress> advertised_addresses;
};

struct MixerOptions {
  protocol::Key cluster_secret{};
  std::vector<MixThreadOptions> threads;
  /// Seats that one mix thread can serve on time, failover reserve included.
  uint32_t thread_seat_limit = 0;
  /// Builds each thread's engine, given its channel capacity.
  std::function<std::unique_ptr<mixing::MixEngine>(size_t)> create_engine;
  song_clock::DeadlineOptions deadline;
};

/// A mixer node: room control on the environment's thread, which exchanges lock-free messages with
/// the mix loops. The loops use the same monotonic clock as the environment's scheduler.
class Mixer {
 public:
  virtual ~Mixer() = default;

  virtual MixLoop& get_mix_loop(size_t thread_index) = 0;
  /// Resolves when every room, standby roles included, is on other mixers or closed.
  virtual Future<> drain() = 0;
  /// True if the mixer would admit a room, given free seats.
  [[nodiscard]] virtual bool is_ready() const = 0;
  virtual void collect_metrics(Metrics& metrics) const = 0;
};

std::unique_ptr<Mixer> create_mixer(Environment environment, metadata::NodeDirectory& directory,
                                    MixerOptions options);

/// Returns MixerOptions::thread_seat_limit for a result of mixing::measure_member_cost().
uint32_t compute_thread_seat_limit(Duration engine_cost_per_member);

}  // namespace cuckoo::mixer
