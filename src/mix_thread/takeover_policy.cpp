#include "mix_thread/takeover_policy.h"

#include <algorithm>

#include "mix_thread/room_view.h"

namespace cuckoo::mixer {
namespace {

/// Three heartbeats.
constexpr Duration kHeartbeatTimeout = 45ms;
/// A primary that clients have followed through this much silence is cut off only from us.
constexpr Duration kMaxFreshSilence = 400ms;
constexpr Duration kStreamTimeout = 70ms;
/// An alarm that arrives this late was held up by the client's own link, and counts only if it
/// outlasts that link's recovery by a round trip and this margin.
constexpr Duration kMaxAlarmDelay = 80ms;
constexpr Duration kLinkRecoveryMargin = 60ms;
/// With live heartbeats, an alarm must last as long as the 300 ms gap allows at its round trip.
constexpr Duration kAlarmAndRoundTripBudget = 150ms;
/// After this long, an alarm counts against a new primary even if the client has not heard of it.
constexpr Duration kNewPrimaryGrace = 3s;
constexpr Duration kSessionSetupTime = 1s;
constexpr Duration kSecondRankDelay = 40ms;
/// Longer than the stalls of a usable link.
constexpr Duration kLoneAlarmDuration = 10s;
/// A handover waits this long for members who do not stream to the standby yet.
constexpr Duration kHandoverTimeout = 300ms;
constexpr Duration kSecondRankHandoverDelay = 600ms;

/// Alarms that takeovers have not ended come from the members' own links.
Duration get_alarm_backoff(const StandbyStatus& standby) {
  constexpr int kUndelayedTakeoverCount = 4;
  constexpr int kMaxDoublingCount = 4;
  const int doubling_count = standby.has_reserve
                                 ? standby.recent_takeover_count - kUndelayedTakeoverCount
                                 : kMaxDoublingCount;
  if (doubling_count < 0 || standby.primary_silence > kHeartbeatTimeout) return {};
  return 500ms * (1 << std::min(doubling_count, kMaxDoublingCount));
}

/// Whether a streaming client counts as a witness of the primary's silence.
bool confirms_silence(Time now, const StandbyStatus& standby, const ClientEvidence& client) {
  // An alarm reaches both standbys at once, and the first needs a heartbeat to report its takeover.
  constexpr Duration kTakeoverReportDelay = 25ms;
  if (!standby.is_next_in_rank)
    return client.alarm_start && now - *client.alarm_start >= kTakeoverReportDelay;
  return client.alarm_start || !standby.is_other_standby_silent;
}

}  // namespace

void ClientEvidence::record_packet(Time arrival_time, RoomTime room_time,
                                   const protocol::UplinkPacket& packet) {
  const bool was_interrupted = !last_heard || arrival_time - *last_heard > kStreamTimeout;
  last_heard = arrival_time;
  is_streaming = packet.is_streaming;
  if (packet.report) round_trip = packet.report->round_trip;

  if (!packet.alarm_time) {
    alarm_start.reset();
  } else if (!alarm_start || was_interrupted || alarm_time != *packet.alarm_time) {
    alarm_time = *packet.alarm_time;
    alarm_start =
        arrival_time +
        (room_time - alarm_time > kMaxAlarmDelay ? round_trip + kLinkRecoveryMargin : Duration());
  }

  primary_health = packet.primary_health;
  if (!is_streaming || primary_health == protocol::kFullHealth) {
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
  const Duration rank_delay = standby.is_next_in_rank ? Duration() : kSecondRankDelay;
  size_t connected_count = 0;
  size_t streaming_count = 0;
  size_t alarm_count = 0;
  size_t handover_count = 0;
  // How long the primary had been silent when a client last proved that this standby can hear.
  Duration proven_silence{};
  Duration longest_alarm{};
  Duration longest_handover{};
  bool has_alarm_since_join = false;
  for (const ClientEvidence& client : clients) {
    if (!client.last_heard || now - *client.last_heard > kConnectionTimeout) continue;
    ++connected_count;
    if (!client.is_streaming_at(now)) continue;
    ++streaming_count;
    if (confirms_silence(now, standby, client))
      proven_silence =
          std::max(proven_silence, standby.primary_silence - (now - *client.last_heard));
    if (client.alarm_start && (client.knows_primary || standby.epoch_age > kNewPrimaryGrace)) {
      // The client withdraws an alarm at once, so it stands until the next packet is due.
      const Duration alarm =
          std::min(standby.epoch_age,
                   std::min(now, *client.last_heard + kFrameDuration) - *client.alarm_start);
      longest_alarm = std::max(longest_alarm, alarm);
      // Without a clock estimate, the client has never heard a primary, yet it reaches this mixer.
      has_alarm_since_join |= client.alarm_time == RoomTime() && standby.is_primary_unheard;
      alarm_count +=
          alarm >= rank_delay + get_alarm_backoff(standby) +
                       std::max(Duration(), kAlarmAndRoundTripBudget - client.round_trip);
    }
    if (client.handover_start && client.knows_primary && client.primary_health < standby.health) {
      ++handover_count;
      longest_handover = std::max(longest_handover, now - *client.handover_start);
    }
  }
  if (streaming_count == 0) return TakeoverDecision::kIdle;

  const bool is_silent = proven_silence > kHeartbeatTimeout + rank_delay;
  // A primary that took over during its silence is alive.
  const bool has_just_fallen_silent =
      is_silent &&
      standby.primary_silence < std::min(kMaxFreshSilence, standby.epoch_age + kFrameDuration);
  // Members that have just vanished still count as connected, and can hide a majority.
  const bool has_majority =
      alarm_count * 2 > connected_count || (alarm_count > 0 && standby.is_primary_unheard);
  // A takeover would cut off the members who have no session here yet, so it needs more witnesses.
  const bool has_witnesses = connected_count >= standby.member_count ||
                             streaming_count * 2 > connected_count ||
                             standby.epoch_age > kSessionSetupTime;
  if ((has_just_fallen_silent && has_witnesses) ||
      (has_majority && (connected_count >= 2 || is_silent || has_alarm_since_join ||
                        longest_alarm > kLoneAlarmDuration + rank_delay))) {
    return TakeoverDecision::kTakeOver;
  }
  const bool is_handover_due =
      standby.is_next_in_rank
          ? handover_count == standby.member_count || longest_handover > kHandoverTimeout
          : longest_handover > kSecondRankHandoverDelay;
  return is_handover_due ? TakeoverDecision::kHandOver : TakeoverDecision::kWatch;
}

}  // namespace cuckoo::mixer
