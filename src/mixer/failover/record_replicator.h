#pragma once

#include "mixer/failover/standby_sync.h"
#include "mixer/room/timeout_proposer.h"

namespace cuckoo::mixer {

/// On the primary: keeps the standbys' copies of a room's record and timers up to date.
class RecordReplicator {
 public:
  RecordReplicator(const HostedRoom& room, StandbySync& standby_sync,
                   const TimeoutProposer& timeout_proposer)
      : room_(room), standby_sync_(standby_sync), timeout_proposer_(timeout_proposer) {}

  /// This mixer creates or recovers the room.
  void record_start_as_primary();
  /// Sends the record to the standbys that lack it, and to those that only `previous_placement`
  /// has.
  void sync_standbys(const pb::Placement& previous_placement = {});
  void sync_deletion();

  /// True while a room that has had no member is on this mixer alone, which may be cut off.
  [[nodiscard]] bool awaits_first_standby() const;
  /// True if every standby has the record, or is being sent it.
  [[nodiscard]] bool are_standbys_current() const;

 private:
  [[nodiscard]] pb::SyncRoomRequest make_sync_request() const;

  const HostedRoom& room_;
  StandbySync& standby_sync_;
  const TimeoutProposer& timeout_proposer_;
  bool is_first_holder_ = false;
};

}  // namespace cuckoo::mixer
