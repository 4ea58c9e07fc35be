#pragma once

#include "client/session/failover_alarm.h"
#include "client/session/mixer_links.h"

namespace cuckoo::session {

/// Decides what each mixer gets from the client: the stream of frames, probes, or keepalives.
class StreamPolicy {
 public:
  /// `duplicates_uplink` is that of SessionOptions. The references must outlive it.
  StreamPolicy(const MixerLinks& links, const LinkClock& clock, const FailoverAlarm& alarm,
               const TrafficPolicy& traffic, bool duplicates_uplink)
      : links_(links),
        clock_(clock),
        alarm_(alarm),
        traffic_(traffic),
        duplicates_uplink_(duplicates_uplink) {}

  void record_new_primary() { duplication_end_ = first_backup_end_ = Time::min(); }
  void record_alarm_end(Time now);
  /// For each packet of the primary, after the alarm has recorded it.
  void record_mix_arrival(Time now, RoomTime send_time);
  /// Returns true if that begins a backup by the first standby.
  bool record_backup_mix(Time now, const MixerLink& sender);
  /// Returns true if that begins the early duplication for an overdue mix.
  bool poll(Time now, bool is_capturing);
  /// Returns true if a new frame is to go to `link`.
  bool select_for_frame(Time now, const MixerLink& link);

  /// True for the second standby while the first one backs the primary up.
  [[nodiscard]] bool is_redundant(Time now, const MixerLink& link) const;
  [[nodiscard]] bool is_streaming_to(Time now, const MixerLink& link) const;
  /// True for a standby that leaves an alarm unanswered. The client's own link is then down or
  /// congested, so the standby gets only probes without frames. So does an overloaded standby.
  [[nodiscard]] bool is_probing(Time now, const MixerLink& link) const;
  /// The longest time between two packets to `link`. `sequence` is the client's last event.
  [[nodiscard]] Duration get_send_interval(Time now, const MixerLink& link, bool is_capturing,
                                           uint32_t sequence) const;
  /// When a decision next changes without a packet.
  [[nodiscard]] Time get_next_change(Time now) const {
    return std::min(mix_overdue_time_, now < first_backup_end_ ? first_backup_end_ : Time::max());
  }

 private:
  void extend_duplication(Time now);

  const MixerLinks& links_;
  const LinkClock& clock_;
  const FailoverAlarm& alarm_;
  const TrafficPolicy& traffic_;
  const bool duplicates_uplink_;
  bool is_mix_overdue_ = false;
  Time mix_overdue_time_ = Time::max();
  /// The mean of arrival time minus room time, over the primary's recent packets.
  Time mean_arrival_origin_;
  /// For early duplication, which costs less than an alarm.
  AlarmMargin overdue_margin_{2ms, 1s};
  /// The first standby's last backup mix, plus the alarm timeout.
  Time first_backup_end_ = Time::min();
  /// Until then frames still go to the standbys, which may have just acted on an alarm or a health
  /// report that has since ended.
  Time duplication_end_ = Time::min();
};

}  // namespace cuckoo::session
