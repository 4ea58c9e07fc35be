#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/client_options.h"
#include "emulation/link/link_model.h"
#include "emulation/sound_card.h"

// The content of a workload file. Members are named after its keys; see docs/workloads.md.

namespace cuckoo::workload {

/// Inclusive.
struct Range {
  double low = 0;
  double high = 0;

  double draw_value(Random& random) const { return low + (high - low) * random.draw_fraction(); }
};

/// Returns a key of `weights`, which is not empty, with probability proportional to its weight.
template <typename Key>
const Key& draw_weighted(const std::map<Key, double>& weights, Random& random) {
  double total = 0;
  for (const auto& [key, weight] : weights) total += weight;
  double remainder = total * random.draw_fraction();
  for (const auto& [key, weight] : weights) {
    remainder -= weight;
    if (remainder < 0) return key;
  }
  return weights.rbegin()->first;
}

enum class PacketIo { kSocket, kXdp };

enum class BucketAction {
  kOutage,
  kFail,  ///< Requests fail before or after their effect.
  kDelay,
  kCorrupt,  ///< Reads return a wrong byte.
};

struct BucketFault {
  double at_s = 0;
  BucketAction action = BucketAction::kOutage;
  double duration_s = 0;
  /// Of the requests. An outage hits all.
  double fraction = 0.2;
};

/// Only the simulator has an archive.
struct ArchiveSpec {
  double keep_s = 10;
  std::vector<BucketFault> faults;
};

struct ClusterSpec {
  size_t mixers = 3;
  size_t mixer_cores = 1;
  /// Only a cluster of real processes depends on it.
  PacketIo packet_io = PacketIo::kSocket;
  size_t mixers_per_rack = 1;
  size_t stores_per_rack = 1;
  size_t stores = 3;
  size_t coordinators = 3;
  /// Empty or 0: the mixer's own default.
  std::string engine;
  std::string delay_rule;
  double fixed_margin_ms = 0;
  double late_frame_cost_ms = 0;
  size_t thread_seat_limit = 0;
  /// Only a simulated cluster depends on it.
  bool relays_all_writes = false;
  std::optional<ArchiveSpec> archive;

  [[nodiscard]] song_clock::DeadlineOptions get_deadline_options() const;
};

struct CommandRates {
  double pause = 0;
  double seek = 0;
  double join = 0;
  double leave = 0;
};

/// How the singers without an audio path encode.
enum class OpusProfile { kClient, kPredictive, kWideband };

struct RoomGroup {
  std::string name;
  size_t count = 0;
  double capacity_fraction = 0;  ///< Used instead of `count` if positive.
  std::map<size_t, double> singers{{4, 1.0}};
  size_t listeners = 0;
  std::map<std::string, double> links;  ///< Empty: no delay and no loss.
  Range skew_ppm;
  std::optional<Range> song_s;  ///< Empty: until the end of the run.
  size_t songs = 1;
  Range start_s{0, 1};
  double voice_activity = 0.9;
  OpusProfile opus_profile = OpusProfile::kClient;
  CommandRates commands_per_minute;
  pb::Preset preset = pb::PRESET_BALANCED;
  pb::CodecProfile codec_profile = pb::CODEC_PROFILE_STANDARD;
  /// Share of rooms that run the whole audio path. Empty: a small fixed number of rooms.
  std::optional<double> audio_fraction;
  client::ClientOptions client;
  emulation::SoundCardOptions sound_card;
  /// The link of each room's first singer, if not empty.
  std::string first_singer_link;
};

enum class FaultAction {
  kKill,  ///< Silent; a store also loses its unsynced writes. Undo: restart.
  kPause,
  kPartition,
  kWipe,      ///< Kill, and erase the disk of a store or an etcd member. Undo: restart.
  kSlowDisk,  ///< On a coordinator: etcd's commits.
  kFullDisk,
  kDrain,           ///< SIGTERM. Undo: restart, once the node has exited.
  kHangThread,      ///< A mixer's first mix thread stops while its other threads run on.
  kJumpClock,       ///< Steps the node's wall clock by jump_s. Undo: steps it back.
  kCopyDisk,        ///< Keeps a crash-consistent copy of a store's disk. Harmless.
  kRestoreOldDisk,  ///< Kill, and replace the disk by its kCopyDisk copy. Undo: restart.
  kFlipBits,        ///< Kill, and flip bits in a store's data. Undo: restart.
  kTruncateFile,    ///< Kill, and cut a store's largest data file in half. Undo: restart.
  kSlowCpu,         ///< A mixer's mix threads run on, but each needs cpu_load more cores.
  kStealCpu,        ///< A mixer is stalled for cpu_fraction of the time, 5 to 30 ms at once.
};

/// Returns the name that workload files use.
std::string_view get_action_name(FaultAction action);

enum class PeerGroup { kClients, kMixers, kStores, kCoordinators };

struct Fault {
  double at_s = 0;
  FaultAction action = FaultAction::kKill;
  std::string target;  ///< "KIND:SELECTOR"
  std::optional<double> duration_s;
  /// If positive, the target's nodes are hit one at a time, this far apart.
  double stagger_s = 0;
  std::vector<PeerGroup> from{PeerGroup::kClients, PeerGroup::kMixers, PeerGroup::kStores,
                              PeerGroup::kCoordinators};
  bool one_way = false;  ///< Drops only the traffic to the target.
  double fsync_delay_ms = 500;
  double jump_s = 0;
  double cpu_load = 2;
  double cpu_fraction = 0.25;

  [[nodiscard]] std::string get_target_kind() const { return target.substr(0, target.find(':')); }
  [[nodiscard]] std::string get_target_selector() const {
    return target.substr(target.find(':') + 1);
  }
  /// Returns the selector if it is a number.
  [[nodiscard]] std::optional<size_t> get_target_index() const;
};

enum class ClientAction {
  kOutage,
  kRebind,
  kChangeLink,
  kCrash,  ///< With duration_s, the app is then relaunched with the same ticket.
  kSuspend,
  kFloodPackets,
  kFloodCommands,
  kChangeLatency,
  kStall,
  kBreakSockets,
};

struct ClientEvent {
  double at_s = 0;
  ClientAction action = ClientAction::kOutage;
  std::string rooms;    ///< Empty: every group.
  std::string on_link;  ///< Empty: members on every link.
  double fraction = 1;
  std::optional<double> duration_s;
  std::string link;
  double latency_ms = 270;
  double rate_per_s = 1000;
};

struct Expectations {
  double max_gap_ms = 300;
  std::optional<double> max_concealed_percent;
  std::optional<double> max_mix_lag_p99_ms;
  std::optional<Range> refused_rooms;
  size_t max_takeovers_per_room = UINT32_MAX;
  size_t max_reconnects_per_client = UINT32_MAX;
  bool excludes_client_outages = false;
  double max_slow_etcd_command_ms = 0;
};

struct Workload {
  std::string name;
  uint64_t seed = 0;
  double duration_s = 0;
  /// How long faults, saving and sealing may go on after duration_s.
  double sealing_period_s = 30;
  /// Share of finished takes that are downloaded while the run goes on.
  double playback_fraction = 0;
  ClusterSpec cluster;
  std::map<std::string, emulation::LinkProfile> links;
  std::vector<RoomGroup> rooms;
  std::vector<Fault> faults;
  std::vector<ClientEvent> client_events;
  Expectations expect;
};

}  // namespace cuckoo::workload
