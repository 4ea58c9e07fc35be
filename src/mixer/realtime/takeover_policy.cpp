#include "mixer/realtime/takeover_policy.h"

#include <algorithm>
#include <utility>

#include "mixer/realtime/room_view.h"

namespace cuckoo::mixer {
namespace {

/// Three heartbeats.
constexpr Duration kMinHeartbeatTimeout = 45ms;
/// The second standby still keeps the gap under 300 ms with this.
constexpr Duration kMaxHeartbeatTimeout = 150ms;
/// A primary that clients have followed through this much silence is cut off only from us.
constexpr Duration kMaxFreshSilence = 400ms;
constexpr Duration kStreamTimeout = 70ms;
/// An alarm that arrives this late was held up by the client's own link, and counts only if it
/// outlasts its confirmation by this margin.
constexpr Duration kMaxAlarmDelay = 80ms;
constexpr Duration kLinkRecoveryMargin = 20ms;
/// With live heartbeats, an alarm must last as long as the 300 ms gap allows at its round trip.
constexpr Duration kAlarmAndRoundTripBudget = 150ms;
/// The same for a confirmed alarm, unless heartbeats show that the network stalls for longer.
constexpr Duration kConfirmedAlarmBudget = 110ms;
/// With a longer round trip, the 300 ms gap leaves no time to wait for an alarm's confirmation.
constexpr Duration kMaxConfirmationRoundTrip = 100ms;
/// After a sign that a stall has ended, the remaining alarms get this long to be withdrawn.
constexpr Duration kWithdrawalGrace = 100ms;
/// After this long, an alarm counts against a new primary even if the client has not heard of it.
constexpr Duration kNewPrimaryGrace = 3s;
constexpr Duration kSessionSetupTime = 1s;
constexpr Duration kSecondRankDelay = 40ms;
/// Longer than the stalls of a usable link.
constexpr Duration kSingleMemberAlarmDuration = 10s;
/// A handover waits this long for members who do not stream to the standby yet.
constexpr Duration kHandoverTimeout = 300ms;
constexpr Duration kSecondRankHandoverDelay = 400ms;

Duration get_rank_delay(const StandbyStatus& standby) {
  return standby.is_next_in_rank ? Duration() : kSecondRankDelay;
}

/// Then a takeover helps only if the primary has failed.
bool are_both_overloaded(const StandbyStatus& standby) {
  return standby.is_primary_overloaded && standby.is_saturated;
}

/// Delays have a heavy tail, so the timeout is well above the longest one seen.
Duration get_heartbeat_timeout(const StandbyStatus& standby) {
  if (are_both_overloaded(standby)) return kMaxHeartbeatTimeout;
  return std::clamp(4 * standby.heartbeat_jitter, kMinHeartbeatTimeout, kMaxHeartbeatTimeout);
}

/// Alarms that takeovers have not ended come from the members' own links.
Duration get_alarm_backoff(const StandbyStatus& standby) {
  constexpr int kUndelayedTakeoverCount = 4;
  constexpr int kMaxDoublingCount = 4;
  const int doubling_count = standby.has_reserve && !are_both_overloaded(standby)
                                 ? standby.recent_takeover_count - kUndelayedTakeoverCount
                                 : kMaxDoublingCount;
  if (doubling_count < 0 || standby.primary_silence > get_heartbeat_timeout(standby)) return {};
  return 500ms * (1 << std::min(doubling_count, kMaxDoublingCount));
}

/// Whether a streaming client counts as a witness of the primary's silence.
bool confirms_silence(Time now, const StandbyStatus& standby, const ClientEvidence& client) {
  if (client.alarm_start && client.is_alarm_late && !client.is_alarm_confirmed) return false;
  // The alarm timeout, a heartbeat interval and a margin. The client of a later alarm still heard
  // the primary after its heartbeats had stopped.
  constexpr Duration kMaxAlarmOffset = 100ms;
  if (client.alarm_start &&
      client.alarm_due_time > now - standby.primary_silence + client.round_trip + kMaxAlarmOffset)
    return false;
  // An alarm reaches both standbys at once, and the first needs a heartbeat to report its takeover.
  constexpr Duration kTakeoverReportDelay = 25ms;
  if (!standby.is_next_in_rank)
    return client.alarm_start && now - *client.alarm_start >= kTakeoverReportDelay;
  return client.alarm_start || !standby.is_other_standby_silent;
}

/// Whether an alarm of `duration` counts against the primary without its heartbeats' evidence.
bool is_alarm_conclusive(const StandbyStatus& standby, const ClientEvidence& client,
                         Duration duration) {
  if (client.is_alarm_late) return client.is_alarm_confirmed && duration >= kLinkRecoveryMargin;
  if (!client.is_alarm_confirmed && client.round_trip <= kMaxConfirmationRoundTrip) return false;
  const Duration budget = client.is_alarm_confirmed
                              ? std::max(kConfirmedAlarmBudget, get_heartbeat_timeout(standby))
                              : kAlarmAndRoundTripBudget;
  return duration >= std::max(Duration(), budget - client.round_trip);
}

/// The members' evidence, added up.
struct EvidenceSummary {
  void add_client(Time now, const StandbyStatus& standby, const ClientEvidence& client);
  void add_alarm(Time now, const StandbyStatus& standby, const ClientEvidence& client);

  size_t connected_count = 0;
  size_t streaming_count = 0;
  size_t witness_count = 0;
  size_t alarm_count = 0;
  size_t handover_count = 0;
  /// How long the primary had been silent when a client last proved that this standby can hear.
  Duration proven_silence{};
  Duration longest_alarm{};
  Duration longest_handover{};
  Time last_withdrawal_time = Time::min();
  bool has_alarmed_witness = false;
  bool has_confirmed_alarm = false;
};

void EvidenceSummary::add_client(Time now, const StandbyStatus& standby,
                                 const ClientEvidence& client) {
  if (!client.last_heard || now - *client.last_heard > kConnectionTimeout) return;
  ++connected_count;
  last_withdrawal_time = std::max(last_withdrawal_time, client.alarm_withdrawal_time);
  if (!client.is_streaming_at(now)) return;
  ++streaming_count;
  if (confirms_silence(now, standby, client)) {
    ++witness_count;
    has_alarmed_witness |= client.alarm_start.has_value();
  }
  proven_silence = std::max(proven_silence, standby.primary_silence - (now - *client.last_heard));
  if (client.alarm_start && (client.knows_primary || standby.epoch_age > kNewPrimaryGrace))
    add_alarm(now, standby, client);
  // A packet from before the epoch changed reports the health of the previous primary.
  if (client.handover_start && client.knows_primary &&
      now - *client.last_heard < standby.epoch_age && client.primary_health < standby.health) {
    ++handover_count;
    longest_handover = std::max(longest_handover, now - *client.handover_start);
  }
}

void EvidenceSummary::add_alarm(Time now, const StandbyStatus& standby,
                                const ClientEvidence& client) {
  // The client withdraws an alarm at once, so it stands until the next packet is due.
  const Duration alarm = std::min(
      standby.epoch_age, std::min(now, *client.last_heard + kFrameDuration) - *client.alarm_start);
  longest_alarm = std::max(longest_alarm, alarm);
  if (!is_alarm_conclusive(standby, client,
                           alarm - get_rank_delay(standby) - get_alarm_backoff(standby)))
    return;
  ++alarm_count;
  has_confirmed_alarm |= client.is_alarm_confirmed;
}

bool has_primary_just_failed(const StandbyStatus& standby, const EvidenceSummary& summary) {
  // A primary that took over during its silence is alive.
  if (standby.primary_silence >= std::min(kMaxFreshSilence, standby.epoch_age + kFrameDuration))
    return false;
  // A takeover would cut off the members who have no session here yet, so it needs more witnesses.
  const size_t voter_count =
      standby.is_next_in_rank ? summary.connected_count : standby.member_count;
  if (summary.connected_count < standby.member_count &&
      summary.streaming_count * 2 <= voter_count && standby.epoch_age <= kSessionSetupTime)
    return false;
  const Duration silence = summary.proven_silence - get_rank_delay(standby);
  const Duration timeout = get_heartbeat_timeout(standby);
  // The second standby may know fewer members than the first, and must not overtake it.
  if (standby.is_next_in_rank && summary.witness_count * 2 > summary.connected_count)
    return silence > timeout;
  // Members who still hear the primary would lose a round trip of audio.
  return summary.has_alarmed_witness && !standby.may_be_cut_off &&
         silence > std::min(timeout * 3 / 2, kMaxHeartbeatTimeout);
}

bool is_primary_unreachable(Time now, const StandbyStatus& standby,
                            const EvidenceSummary& summary) {
  if (std::max(standby.heartbeat_resumption_time, summary.last_withdrawal_time) >
      now - kWithdrawalGrace)
    return false;
  const Duration rank_delay = get_rank_delay(standby);
  const bool is_silent = summary.proven_silence > get_heartbeat_timeout(standby) + rank_delay;
  // Members that have just lost their link still count as connected, and can hide a majority.
  const bool has_majority = summary.alarm_count * 2 > summary.connected_count ||
                            (summary.alarm_count > 0 && standby.is_primary_unheard) ||
                            (summary.has_confirmed_alarm && is_silent);
  return has_majority && (summary.connected_count >= 2 || is_silent ||
                          (summary.has_confirmed_alarm && standby.is_primary_unheard) ||
                          summary.longest_alarm > kSingleMemberAlarmDuration + rank_delay);
}

/// The primary's own report shows that the members' links are not why they stream to this standby.
bool is_primary_too_slow(const StandbyStatus& standby, const EvidenceSummary& summary) {
  const bool is_draining = standby.health == protocol::HealthRank::kDraining;
  if (!standby.is_primary_overloaded || is_draining || get_alarm_backoff(standby) > Duration() ||
      (summary.connected_count < standby.member_count && standby.epoch_age <= kSessionSetupTime))
    return false;
  return summary.longest_alarm > get_rank_delay(standby) ||
         (standby.is_next_in_rank && standby.epoch_age > kSessionSetupTime &&
          summary.streaming_count * 2 > summary.connected_count);
}

}  // namespace

void ClientEvidence::record_packet(Time arrival_time, RoomTime room_time,
                                   const protocol::UplinkPacket& packet) {
  const bool was_interrupted = !last_heard || arrival_time - *last_heard > kStreamTimeout;
  last_heard = arrival_time;
  is_streaming = packet.is_streaming;
  if (packet.report) round_trip = packet.report->round_trip;

  if (!packet.alarm_time) {
    if (alarm_start) {
      alarm_withdrawal_time = arrival_time;
      withdrawn_alarm_duration = is_alarm_confirmed ? arrival_time - *alarm_start : Duration();
    }
    alarm_start.reset();
  } else if (!alarm_start || was_interrupted || alarm_time != *packet.alarm_time) {
    alarm_time = *packet.alarm_time;
    alarm_start = arrival_time;
    alarm_due_time = arrival_time - (room_time - alarm_time);
    is_alarm_late = room_time - alarm_time > kMaxAlarmDelay;
    // No audio got through so short a recovery, so the gap continues.
    if (std::exchange(alarm_withdrawal_time, Time::min()) < arrival_time - kWithdrawalGrace ||
        is_alarm_late)
      withdrawn_alarm_duration = {};
    *alarm_start -= withdrawn_alarm_duration;
  } else if (is_alarm_late && !is_alarm_confirmed) {
    alarm_start = arrival_time;
  }
  is_alarm_confirmed = std::exchange(was_last_packet_confirmed, packet.is_alarm_confirmed) &&
                       packet.is_alarm_confirmed;
  is_alarm_confirmed |= alarm_start && withdrawn_alarm_duration > Duration();

  primary_health = packet.primary_health_rank;
  if (!is_streaming || primary_health == protocol::HealthRank::kFull) {
    handover_start.reset();
  } else if (!handover_start) {
    handover_start = arrival_time;
  }
}

bool ClientEvidence::is_streaming_at(Time now) const {
  return is_streaming && now - *last_heard <= kStreamTimeout;
}

TakeoverDecision decide_takeover(Time now, const StandbyStatus& standby,
                                 std::span<const ClientEvidence> clients) {
  EvidenceSummary summary;
  for (const ClientEvidence& client : clients) summary.add_client(now, standby, client);
  if (summary.streaming_count == 0) return TakeoverDecision::kIdle;
  if (has_primary_just_failed(standby, summary) || is_primary_unreachable(now, standby, summary) ||
      is_primary_too_slow(standby, summary))
    return TakeoverDecision::kTakeOver;
  const bool is_handover_due = standby.is_next_in_rank
                                   ? summary.handover_count == standby.member_count ||
                                         summary.longest_handover > kHandoverTimeout
                                   : summary.longest_handover > kSecondRankHandoverDelay;
  return is_handover_due ? TakeoverDecision::kHandOver : TakeoverDecision::kWatch;
}

}  // namespace cuckoo::mixer
