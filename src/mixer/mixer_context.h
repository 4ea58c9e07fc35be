#pragma once

#include "cluster/relay.h"
#include "cluster/shared_lease.h"
#include "mixer/admission/capacity_planner.h"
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
  CommitEstimate commit_estimate;
  cluster::RelayTransport relay{environment, directory};
  cluster::SharedLease closed_room_lease{environment};
  QuietRooms quiet_rooms{*this};
};

}  // namespace cuckoo::mixer
