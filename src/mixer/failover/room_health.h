#pragma once

#include "mixer/failover/stall_record.h"
#include "protocol/health.h"

namespace cuckoo::mixer {

/// The health that a mixer reports for one room. Members hand the room to a healthier standby, so
/// a primary reports a lost dependency late, and a standby a regained one later still: an outage
/// that hits both then moves no room.
class RoomHealth {
 public:
  struct Observation {
    /// The planned time since the previous observation, and how much later this one is.
    Duration interval{};
    Duration lateness{};
    bool is_etcd_reachable = false;
    bool is_store_writable = false;
    /// Without a renewal of the lease, etcd will count as unreachable at the next observation.
    bool is_renewal_overdue = false;
  };

  void record_observation(const Observation& observation);
  /// True if further observations without a fault would change nothing but the stall record.
  [[nodiscard]] bool is_stable() const;
  /// QuietRooms keeps the record while the room skips its rounds.
  StallRecord& get_stall_record() { return stalls_; }

  /// With `has_pending_write`, the loss of etcd is reported at once, because a command is waiting.
  [[nodiscard]] protocol::Health get_primary_health(bool has_pending_write = false) const;
  /// With `has_waiting_command`, a recovery of the stores is reported sooner, because the primary
  /// may have lost etcd.
  [[nodiscard]] protocol::Health get_standby_health(bool has_waiting_command = false) const;

 private:
  struct Dependency {
    void record_observation(bool is_reachable, Duration interval);

    /// At least one of the two is 0.
    Duration reachable_time = 1h;
    Duration unreachable_time{};
    /// Runs on through a later outage.
    Duration time_since_recovery = 1h;
    /// The longest outage that has ended since the last stable period.
    Duration outage_duration{};
  };

  Dependency etcd_;
  Dependency stores_;
  StallRecord stalls_;
  bool is_renewal_overdue_ = false;
};

}  // namespace cuckoo::mixer
