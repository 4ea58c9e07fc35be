#pragma once

#include "client/session/alarm_margin.h"
#include "client/session/link_clock.h"
#include "client/session/traffic_policy.h"

namespace cuckoo::session {

/// Decides when the primary's silence alarms the standbys.
class FailoverAlarm {
 public:
  /// Two and a half ticks without a new acknowledgement, before any margin.
  static constexpr Duration kTimeout = 50ms;

  FailoverAlarm(const LinkClock& clock, const TrafficPolicy& traffic)
      : clock_(clock), traffic_(traffic) {}

  /// All links are new.
  void restart_timeout(Time now);
  void record_open_session(Time now);
  /// The primary has changed to a mixer that has had the client's stream since `stream_start`.
  void record_new_primary(Time now, Time stream_start);
  /// Returns true if the packet ends an alarm.
  bool record_primary_packet(Time now, bool has_new_acknowledgement);
  void record_backup_mix(Time now);
  /// Returns true if that raises an alarm.
  bool poll(Time now);

  [[nodiscard]] bool is_raised() const { return alarm_time_.has_value(); }
  /// Identifies the raised alarm to the standbys.
  [[nodiscard]] std::optional<RoomTime> get_alarm_time() const { return alarm_time_; }
  /// Of the last alarm.
  [[nodiscard]] Time get_start() const { return start_; }
  [[nodiscard]] Time get_deadline() const { return deadline_; }
  /// What false alarms add to the timeout, without the limit that the round trip sets.
  [[nodiscard]] Duration get_unlimited_margin(Time now) const {
    return margin_.get_unlimited_margin(now);
  }
  /// When a primary last acknowledged a new packet, a standby sent a mix, or the links were opened.
  [[nodiscard]] Time get_last_acknowledged() const { return last_acknowledged_; }

 private:
  const LinkClock& clock_;
  const TrafficPolicy& traffic_;
  Time last_acknowledged_;
  Time deadline_;
  /// Until then, any packet of a new primary counts as an acknowledgement.
  Time first_acknowledgement_due_;
  std::optional<RoomTime> alarm_time_;
  Time start_;
  AlarmMargin margin_{5ms, 10s};
};

}  // namespace cuckoo::session
