#pragma once

#include <mutex>

#include "base/ids.h"
#include "base/random.h"
#include "harness/load/cluster.h"
#include "harness/load/voice_library.h"

namespace cuckoo::load {

class ShardGroup;

/// Where each open room is mixed, as its members were told. Faults choose their targets from it,
/// which works with the coordinators down. Thread-safe.
class PlacementTable {
 public:
  struct Entry {
    size_t seat_count = 0;
    std::vector<std::string> mixer_ids;  ///< The primary first. Empty once the room is closed.
  };

  void set_entry(size_t room_index, Entry entry) {
    const std::lock_guard lock(mutex_);
    entries_[room_index] = std::move(entry);
  }
  /// Returns the open rooms in workload order.
  [[nodiscard]] std::vector<Entry> get_entries() const {
    const std::lock_guard lock(mutex_);
    std::vector<Entry> entries;
    for (const auto& [room_index, entry] : entries_) {
      if (!entry.mixer_ids.empty()) entries.push_back(entry);
    }
    return entries;
  }

 private:
  mutable std::mutex mutex_;
  std::map<size_t, Entry> entries_;
};

/// What all rooms of a run share, across threads.
struct RunContext {
  const workload::Workload& workload;
  VoiceLibrary& voices;
  ClusterAccess access;
  Random* request_random = nullptr;  ///< See RunOptions.
  bool records_packet_ids = false;
  ShardGroup* shards = nullptr;
  Time start_time;
  PlacementTable placements;
  /// Called, on a room's thread, for each take that is to be played back.
  std::function<void(TakeId)> request_playback;

  [[nodiscard]] Duration to_run_time(Time time) const { return time - start_time; }
  [[nodiscard]] Time get_time_at(double seconds) const {
    return start_time + from_seconds(seconds);
  }
  [[nodiscard]] Time get_end_time() const { return get_time_at(workload.duration_s); }
};

}  // namespace cuckoo::load
