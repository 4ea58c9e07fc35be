#pragma once

#include <set>

#include "cluster/relay.h"
#include "cluster/shared_lease.h"
#include "mixer/admission/control_load.h"
#include "mixer/admission/standby_selector.h"
#include "mixer/commands/background_writes.h"
#include "mixer/commands/record_commit.h"
#include "mixer/failover/quiet_rooms.h"
#include "mixer/mixer.h"
#include "store/client/take_writer.h"

namespace cuckoo::mixer {

/// Returns the first multiple of `step` after `time`. Timers that are aligned share a wake-up,
/// which costs more than the work of one room.
inline Time align_wakeup(Time time, Duration step) {
  return time - time.time_since_epoch() % step + step;
}

/// Sums over rooms, which each room keeps up to date, so that no poll visits them all.
struct RoomCounts {
  void replace_part(const RoomCounts& previous, const RoomCounts& current) {
    primary_count += current.primary_count - previous.primary_count;
    primary_member_count += current.primary_member_count - previous.primary_member_count;
    occupied_count += current.occupied_count - previous.occupied_count;
    connected_count += current.connected_count - previous.connected_count;
  }

  int primary_count = 0;
  int primary_member_count = 0;
  /// Rooms that have a member, and those of which one is connected to this mixer.
  int occupied_count = 0;
  int connected_count = 0;
};

/// Returns the number of registered mixers, which it counts again only after a change.
class MixerCounter {
 public:
  explicit MixerCounter(const cluster::NodeDirectory& directory) : directory_(directory) {}

  size_t operator()() {
    if (std::exchange(version_, directory_.get_version()) != directory_.get_version()) {
      mixer_count_ = std::ranges::count_if(directory_.get_nodes(), [](const auto& entry) {
        return entry.second.role() == pb::NODE_ROLE_MIXER;
      });
    }
    return mixer_count_;
  }

 private:
  const cluster::NodeDirectory& directory_;
  uint64_t version_ = 0;
  size_t mixer_count_ = 0;
};

/// What the rooms of one mixer share on the control thread.
struct MixerContext {
  Environment environment;
  cluster::NodeDirectory& directory;
  const MixerOptions& options;
  store::TakeWriter& take_writer;
  PeerSet& peers;
  CapacityPlanner& planner;
  /// Random per run of the process.
  protocol::Key cookie_key{};
  bool is_draining = false;
  std::function<void(RoomId)> erase_room;
  RoomCounts room_counts;
  /// Rooms whose link reports have changed since they were last sent to the standbys.
  std::set<RoomId> unshared_link_room_ids;
  StandbySelector standby_selector{planner, peers, environment.random};
  CommitEstimate commit_estimate;
  WritePacer write_pacer{environment.scheduler, options.threads.size()};
  cluster::RelayTransport relay{environment, directory};
  cluster::SharedLease closed_room_lease{environment};
  ControlLoad control_load{environment.scheduler, write_pacer, options.read_cpu_time};
  BackgroundWrites background_writes{environment.scheduler, write_pacer, MixerCounter(directory)};
  QuietRooms quiet_rooms{*this};
};

}  // namespace cuckoo::mixer
