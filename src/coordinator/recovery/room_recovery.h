#pragma once

#include <set>

#include "cluster/etcd_confirmation.h"
#include "coordinator/index/room_index.h"
#include "coordinator/placement/room_placer.h"
#include "coordinator/recovery/clock_fallback.h"
#include "coordinator/recovery/request_delay.h"
#include "store/client/store_client.h"

namespace cuckoo::coordinator {

/// Places a room again when it is lost: each of its mixers is gone, does not know it, or is silent
/// both here and for a member. A member's join does this at once. A sweep does it a few seconds
/// later for rooms that nobody returns to, so that their takes finish. A playing song first waits
/// for a member's clock.
class RoomRecovery {
 public:
  RoomRecovery(Environment environment, const cluster::NodeDirectory& directory,
               MixerMonitor& monitor, RoomIndex& index, RoomPlacer& placer,
               store::StoreClient& store, cluster::EtcdConfirmation& confirmation);

  /// Returns true if the room was lost and has a new primary. `room` must be fresh from etcd.
  /// The sweep passes `sweep_fallback`, and places an open take even if no mixer has its seats.
  Future<bool> recover_if_lost(VersionedRecord room, RoomTimeEstimate estimate,
                               std::optional<pb::ClockFallback> sweep_fallback = {});
  /// True if the last attempt to place the room failed for lack of a member's clock.
  [[nodiscard]] bool awaits_clock(RoomId room_id) const { return clock_waits_.has_wait(room_id); }

  [[nodiscard]] uint64_t get_recovered_count() const { return recovered_count_; }

 private:
  enum class ProbeResult { kServed, kLost, kUnknown };

  /// Does not ask the mixers in `silent_node_ids`.
  Future<ProbeResult> probe_room(RoomId room_id, pb::Placement placement,
                                 std::set<std::string> silent_node_ids = {});
  std::set<std::string> list_silent_mixers(const pb::Placement& placement);
  /// Waits for the stores, because a record from a backup would reopen a closed room or repeat a
  /// take's id.
  Future<Status> check_record_is_current(VersionedRecord room);
  Detached sweep_rooms();
  std::vector<RoomId> select_rooms_to_probe();
  Future<> sweep_room(RoomId room_id);

  Environment environment_;
  const cluster::NodeDirectory& directory_;
  MixerMonitor& monitor_;
  RoomIndex& index_;
  RoomPlacer& placer_;
  store::StoreClient& store_;
  cluster::EtcdConfirmation& confirmation_;
  std::set<RoomId> recovering_rooms_;
  ClockWaits clock_waits_;
  RequestDelayCorrector delay_corrector_{environment_.scheduler};
  size_t running_sweep_count_ = 0;
  uint64_t recovered_count_ = 0;
};

}  // namespace cuckoo::coordinator
