#include "client/session/failover_alarm.h"

namespace cuckoo::session {
namespace {

/// The most that is added while the primary's packets still arrive. It has then not failed, and
/// nearly all bursts of uplink loss are shorter.
constexpr Duration kUplinkLossMargin = 2 * kFrameDuration;
/// The timeout before the first acknowledgement, which takes three round trips.
constexpr Duration kFirstAlarmTimeout = 1500ms;
/// Once any mixer has opened a session, one round trip and one repeated Hello remain.
constexpr Duration kOpenSessionAlarmTimeout = 400ms;

}  // namespace

void FailoverAlarm::restart_timeout(Time now) {
  last_acknowledged_ = now;
  deadline_ = now + kFirstAlarmTimeout;
  alarm_time_.reset();
}

void FailoverAlarm::record_open_session(Time now) {
  deadline_ = std::min(deadline_, now + kOpenSessionAlarmTimeout);
}

void FailoverAlarm::record_new_primary(Time now, Time stream_start) {
  // The new primary needs a round trip to acknowledge the stream, and the frames that it lacks.
  first_acknowledgement_due_ =
      std::max(now + 1ns, stream_start + clock_.get_round_trip() + kFrameDuration);
}

bool FailoverAlarm::record_primary_packet(Time now, bool has_new_acknowledgement) {
  const Duration round_trip = clock_.get_mean_round_trip();
  if (!has_new_acknowledgement && now >= first_acknowledgement_due_) {
    const Duration extension = AlarmMargin::limit_margin(kUplinkLossMargin, round_trip);
    deadline_ = std::max(deadline_, std::min(now, last_acknowledged_ + extension) + kTimeout);
    return false;
  }
  last_acknowledged_ = now;
  // On a slow link, alarms come from its queue, for which the timeout already allows.
  if (traffic_.is_congested(now) || traffic_.get_live_payload_limit(false)) {
    margin_.reset();
  } else if (is_raised() && start_ > first_acknowledgement_due_) {
    margin_.record_false_alarm(now, now - start_);
  }
  deadline_ = now + kTimeout +
              std::max(traffic_.get_serialization_delay(), margin_.get_margin(now, round_trip));
  return std::exchange(alarm_time_, std::nullopt).has_value();
}

void FailoverAlarm::record_backup_mix(Time now) {
  last_acknowledged_ = now;
  // A member who has not reached the primary yet keeps the backup only by an alarm of its own.
  if (!clock_.has_sample()) deadline_ = std::min(deadline_, now + kTimeout);
}

bool FailoverAlarm::poll(Time now) {
  // An alarm would only add to the queue that delays the acknowledgements.
  if (traffic_.is_congested(now)) deadline_ = std::max(deadline_, now + kFrameDuration);
  if (is_raised() || now < deadline_) return false;
  start_ = now;
  alarm_time_ =
      clock_.estimate_room_time(deadline_ + clock_.get_round_trip() / 2).value_or(RoomTime());
  return true;
}

}  // namespace cuckoo::session
