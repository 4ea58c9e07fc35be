#pragma once

#include "mixer/failover/primary_monitor.h"
#include "mixer/failover/room_handover.h"
#include "mixer/failover/room_health.h"

namespace cuckoo::mixer {

/// Derives the health that the mix thread reports to a room's members and other mixers.
class HealthReporter {
 public:
  HealthReporter(HostedRoom& room, const RoomHandover& handover,
                 const PrimaryMonitor& primary_monitor)
      : room_(room), handover_(handover), primary_monitor_(primary_monitor) {}

  /// Observes etcd and the stores, in a maintenance round that began `lateness` late.
  RoomHealth::Observation observe_dependencies(Duration lateness);
  /// Sends the health to the mix thread, which answers with a snapshot of the room.
  Future<RoomSnapshot> report_health();

  [[nodiscard]] protocol::Health get_primary_health() const;
  [[nodiscard]] protocol::Health get_standby_health() const;
  StallRecord& get_stall_record() { return health_.get_stall_record(); }
  /// True if, apart from the effect of a stall, the mix thread has the full health, and rounds
  /// without a fault would not change it.
  [[nodiscard]] bool is_stable() const { return health_.is_stable() && has_reported_full_health_; }

 private:
  /// Does not wait for the next round if etcd counts as lost earlier, because a command is waiting.
  Detached report_etcd_loss();
  /// When etcd counts as lost for this room, unless the lease is renewed.
  [[nodiscard]] Time get_etcd_deadline() const;
  [[nodiscard]] bool is_etcd_reachable() const;
  [[nodiscard]] bool has_reserve() const;

  HostedRoom& room_;
  MixerContext& context_ = room_.get_context();
  const RoomHandover& handover_;
  const PrimaryMonitor& primary_monitor_;
  RoomHealth health_;
  bool has_reported_full_health_ = false;
};

}  // namespace cuckoo::mixer
