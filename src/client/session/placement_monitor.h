#pragma once

#include "client/session/mixer_links.h"

namespace cuckoo::session {

/// Finds the signs, in the mixers' reports, that a room may have been placed elsewhere unheard.
class PlacementMonitor {
 public:
  explicit PlacementMonitor(const MixerLinks& links) : links_(links) {}

  /// All links are new.
  void restart_outage(Time now) { primary_etcd_time_ = now; }
  void poll(Time now) {
    if (!links_.get_primary_status().has_lost_etcd) primary_etcd_time_ = now;
  }
  void record_failed_command(Time now) { failed_command_time_ = now; }

  /// True if the primary is unhealthy and no standby answers.
  [[nodiscard]] bool is_primary_isolated(Time now) const;
  /// True if no mixer has etcd, and the primary expects that the room is placed again.
  [[nodiscard]] bool is_rejoin_requested(Time now) const;
  /// True after protocol::kMemberLeaseDuration without etcd, or sooner on a sign of another
  /// placement. Either etcd is down, or the room's mixers are all cut off.
  [[nodiscard]] bool has_primary_lost_etcd(Time now) const;
  /// Returns true once for each time that the primary begins to report a newer placement.
  bool take_replacement_report();

 private:
  const MixerLinks& links_;
  /// When the primary last reported that it reaches etcd.
  Time primary_etcd_time_;
  Time failed_command_time_ = Time::min();
  bool has_taken_replacement_report_ = false;
};

}  // namespace cuckoo::session
