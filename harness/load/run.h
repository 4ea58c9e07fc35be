#pragma once

#include <filesystem>

#include "base/random.h"
#include "harness/history/records.h"
#include "harness/load/testbed.h"
#include "harness/load/voice_library.h"

namespace cuckoo::load {

class ShardGroup;

struct RunOptions {
  /// This process drives the rooms whose index modulo `shard_count` is `shard_index`.
  size_t shard_index = 0;
  size_t shard_count = 1;
  /// If set, each shard has a host with part of the cluster. The shards then agree on the start and
  /// on the faults' targets, and each only creates the above rooms: it drives those of its mixers.
  ShardGroup* shards = nullptr;
  /// With `shards`: called after the load. Every shard's has resolved when the run returns.
  std::function<Future<Status>()> send_taps;
  /// When the load starts, which all shards share. Empty: as soon as the cluster is ready.
  std::optional<WallTime> start_time;
  /// If set, the room counts are scaled to this share of the advertised capacity.
  std::optional<double> load_fraction;
  /// For encoding the voices before the run.
  size_t thread_count = 1;
  /// Lets several runs share encoded voices. Null: the run encodes its own.
  VoiceLibrary* voices = nullptr;
  /// If not empty, the mix of one finished take is downloaded to this WAV file.
  std::filesystem::path take_path;
  /// If not empty, it gets the result of format_phase_times().
  std::filesystem::path phase_times_path;
  /// A thread-safe source of idempotency keys and command ids. Null: the workload's seed, which a
  /// cluster that has served the same seed before would take for retries.
  Random* request_random = nullptr;
  /// Lets taps on the mixers' machines be added to the history, and about doubles its file.
  bool records_packet_ids = false;
};

/// Starts the testbed's cluster, drives `workload` on it, reads the takes back, and returns what
/// was observed. Fails only if the load could not start.
Result<history::History> run_workload(const workload::Workload& workload, Testbed& testbed,
                                      const RunOptions& options = {});

}  // namespace cuckoo::load
