#pragma once

#include <memory>
#include <vector>

#include "audio/song_clock/deadline_controller.h"
#include "base/datagram.h"
#include "base/metrics.h"
#include "base/mix_loop.h"
#include "cluster/node_directory.h"
#include "mixer/engine/mix_engine.h"
#include "protocol/crypto.h"
#include "protocol/mixer_rpc.pb.h"
#include "protocol/room_state.h"
#include "store/client/take_writer.h"

namespace cuckoo::mixer {

/// A thread that saves the frames of one mix thread.
struct WriterThreadOptions {
  /// Runs its argument later on a certain thread. Callable from any thread.
  using Executor = std::function<void(std::function<void()>)>;

  /// Has the monotonic clock of the mixer's environment.
  store::WriterEnvironment environment;
  Executor post_to_writer;
  Executor post_to_control;
};

struct MixThreadOptions {
  /// Used only from that mix thread.
  DatagramSender* socket = nullptr;
  /// At most one per address family. Other mixers send heartbeats to the first.
  std::vector<SocketAddress> advertised_addresses;
  /// Without one, the same code runs on the control thread's scheduler, as the simulator needs.
  std::optional<WriterThreadOptions> writer_thread;
  /// Called on the mix thread, for the time that it has not slept. If it is set, a thread whose
  /// seats take more time than MixerOptions::thread_seat_limit allows for admits fewer.
  std::function<Duration()> read_busy_time;
};

/// Every mixer of a cluster should have the same values.
struct SilenceTimeouts {
  Duration member = protocol::kMemberTimeout;
  Duration abandoned_song = protocol::kAbandonedSongTimeout;
};

struct MixerOptions {
  using FrameWriterFactory = std::function<decltype(store::create_frame_writer)>;

  protocol::Key cluster_secret{};
  /// Further secrets under which other nodes may sign, during a rotation.
  std::vector<protocol::Key> accepted_secrets;
  std::vector<MixThreadOptions> threads;
  /// Where clients reach any of the threads through TLS; at most one per address family.
  std::vector<SocketAddress> tunnel_addresses;
  /// Returns how many datagrams the tunnels have carried to members. May be empty.
  std::function<uint64_t()> count_tunnel_datagrams;
  /// As in pb::MixerEndpoint; 0 and empty if unset.
  uint16_t browser_port = 0;
  std::string websocket_url;
  /// Like `count_tunnel_datagrams`, for WebTransport and WebSocket.
  std::function<uint64_t()> count_browser_datagrams = [] { return 0; };
  /// Returns the CPU time of the calling thread. If it is empty, only seats limit admission.
  std::function<Duration()> read_cpu_time;
  /// Seats that one mix thread can serve on time, failover reserve included.
  uint32_t thread_seat_limit = 0;
  /// The loss for which seats are kept free.
  pb::MixerLoss failover_reserve = pb::MIXER_LOSS_RACK;
  /// The part of a core in which a thread serves that many.
  double core_share = 1;
  /// Builds each thread's engine, given its channel capacity.
  std::function<std::unique_ptr<engine::MixEngine>(size_t)> create_engine;
  song_clock::DeadlineOptions deadline;
  SilenceTimeouts silence_timeouts;
  std::function<decltype(store::create_take_writer)> create_take_writer = store::create_take_writer;
  FrameWriterFactory create_frame_writer = store::create_frame_writer;

  /// `cluster_secret`, then `accepted_secrets`.
  [[nodiscard]] std::vector<protocol::Key> list_secrets() const;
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

std::unique_ptr<Mixer> create_mixer(Environment environment, cluster::NodeDirectory& directory,
                                    MixerOptions options);

/// The most memory that a mixer uses while the stores accept nothing: 60 s of frames per seat.
constexpr uint64_t compute_memory_cap_bytes(uint64_t seat_count) {
  return (128U << 20) + seat_count * (1U << 20);
}

}  // namespace cuckoo::mixer
