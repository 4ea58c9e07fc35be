#include "client/session/stream_policy.h"

namespace cuckoo::session {
namespace {

/// On a link where an alarm, with its margin, would leave a gap above 100 ms, frames go to the
/// first standby as soon as a mix is this much later than its mean arrival time. False alarms
/// lengthen it.
constexpr Duration kOverdueMixMargin = 12ms;
constexpr Duration kMinEarlyDuplicationRoundTrip = 55ms;
/// Beyond the round trip, the time that a standby has to acknowledge an alarm packet.
constexpr Duration kAlarmReplyTimeout = 300ms;
/// A member whose link is down probes its standbys this often, because the primary can change
/// meanwhile. The rest of the gap limit is for a round trip of 180 ms and three ticks.
constexpr Duration kProbeInterval = 60ms;
/// Applies to an overloaded standby, and on a link without spare capacity.
constexpr Duration kSparseProbeInterval = 100ms;
constexpr Duration kKeepaliveInterval = 1s;
/// Applies while a standby has not answered, or is behind on room events.
constexpr Duration kKeepaliveRetryInterval = 250ms;

}  // namespace

void StreamPolicy::extend_duplication(Time now) {
  duplication_end_ = now + clock_.get_round_trip() + 3 * kFrameDuration;
}

void StreamPolicy::record_alarm_end(Time now) {
  if (now - alarm_.get_start() > FailoverAlarm::kTimeout && !traffic_.is_congested(now) &&
      !traffic_.is_draining_burst())
    extend_duplication(now);
}

void StreamPolicy::record_mix_arrival(Time now, RoomTime send_time) {
  const Time origin = now - send_time.time_since_epoch();
  const Duration deviation = origin - mean_arrival_origin_;
  mean_arrival_origin_ +=
      deviation / (std::chrono::abs(deviation) < FailoverAlarm::kTimeout ? 16 : 1);
  if (std::exchange(is_mix_overdue_, false)) overdue_margin_.record_false_alarm(now, {});
  mix_overdue_time_ = Time::max();
  const Duration alarm_extension = alarm_.get_deadline() - now - FailoverAlarm::kTimeout;
  if (duplicates_uplink_ || !traffic_.allows_early_duplication() ||
      clock_.get_mean_round_trip() + std::max(alarm_extension, Duration()) <
          kMinEarlyDuplicationRoundTrip)
    return;
  mix_overdue_time_ =
      std::max(now, mean_arrival_origin_ + send_time.time_since_epoch() + kFrameDuration) +
      kOverdueMixMargin +
      std::max(alarm_.get_unlimited_margin(now), overdue_margin_.get_unlimited_margin(now));
}

bool StreamPolicy::record_backup_mix(Time now, const MixerLink& sender) {
  // A draining standby can be dropped at any moment, so the other one must be mixing too.
  return sender.get_status().health_rank != protocol::HealthRank::kDraining &&
         links_.is_first_standby(sender) &&
         std::exchange(first_backup_end_, now + FailoverAlarm::kTimeout) <= now;
}

bool StreamPolicy::poll(Time now, bool is_capturing) {
  if (now < mix_overdue_time_) return false;
  mix_overdue_time_ = Time::max();
  is_mix_overdue_ = is_capturing;
  return is_mix_overdue_;
}

bool StreamPolicy::select_for_frame(Time now, const MixerLink& link) {
  if (links_.is_healthier_than_primary(link)) extend_duplication(now);
  if (link.get_status().is_overloaded && !links_.is_primary(link)) return false;
  return (is_streaming_to(now, link) || (now < duplication_end_ && !is_redundant(now, link))) &&
         !is_probing(now, link);
}

bool StreamPolicy::is_redundant(Time now, const MixerLink& link) const {
  return now < first_backup_end_ && !links_.is_primary(link) && !links_.is_first_standby(link);
}

bool StreamPolicy::is_streaming_to(Time now, const MixerLink& link) const {
  if (links_.is_primary(link)) return true;
  if (is_redundant(now, link)) return false;
  if (alarm_.is_raised() || links_.is_healthier_than_primary(link)) return true;
  return (duplicates_uplink_ || is_mix_overdue_) && links_.is_first_standby(link);
}

bool StreamPolicy::is_probing(Time now, const MixerLink& link) const {
  if (links_.is_primary(link)) return false;
  if (link.get_status().is_overloaded) return is_streaming_to(now, link);
  if (!alarm_.is_raised()) return false;
  const Time wait_start =
      std::max({alarm_.get_start(), first_backup_end_, link.get_acknowledged_send_time()});
  return traffic_.is_congested(now) ||
         now - wait_start > clock_.get_round_trip() + kAlarmReplyTimeout;
}

Duration StreamPolicy::get_send_interval(Time now, const MixerLink& link, bool is_capturing,
                                         uint32_t sequence) const {
  if (is_probing(now, link)) {
    const bool is_sparse = link.get_status().is_overloaded || traffic_.is_congested(now) ||
                           !traffic_.allows_early_duplication();
    return is_sparse ? kSparseProbeInterval : kProbeInterval;
  }
  // While frames are being captured they are the stream; an empty packet fills only for a late one.
  if (is_streaming_to(now, link)) return is_capturing ? kFrameDuration * 3 / 2 : kFrameDuration;
  const bool is_in_step = !link.awaits_acknowledgement() && link.get_status().sequence >= sequence;
  return is_in_step ? kKeepaliveInterval : kKeepaliveRetryInterval;
}

}  // namespace cuckoo::session
