#include "mix_thread/takeover_policy.h"

#include <algorithm>

#include "mix_thread/room_view.h"

namespace cuckoo::mixer {
namespace {

/// Three heartbeats.
constexpr Duration kHeartbeatTimeout = 45ms;
/// A primary that clients have followed through this much silence is cut off only from us.
constexpr Duration kMaxFreshSilence = 1s;
constexpr Duration kStreamTimeout = 70ms;
/// An alarm that arrives this late was held up by the client's own link, and counts only if it
/// outlasts that link's recovery.
constexpr Duration kMaxAlarmDelay = 80ms;
constexpr Duration kLinkRecoveryTime = 500ms;
/// With live heartbeats, an alarm must last as long as the 300 ms gap allows at its round trip.
constexpr Duration kAlarmAndRoundTripBudget = 150ms;
constexpr Duration kSecondRankDelay = 40ms;
/// Longer than the stalls of a usable link.
constexpr Duration kLoneAlarmDuration = 10s;
/// A handover waits this long for members who do not stream to the standby yet.
constexpr Duration kHandoverTimeout = 1200ms;
constexpr Duration kSecondRankHandoverDelay = 1600ms;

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
        arrival_time + (room_time - alarm_time > kMaxAlarmDelay ? kLinkRecoveryTime : Duration());
  }

  primary_health = packet.primary_health;
  if (!is_streaming || primary_health == protocol::kFullHealth) {
    handover_start.reset();
  } else if (!handover_start) {
    handover_start = arrival_time;
  }
}

TakeoverDecision decide_takeover(Time now, const StandbyStatus& standby,
                                 std::span<const ClientEvidence> clients) {
  const Duration rank_delay = standby.is_next_in_rank ? Duration() : kSecondRankDelay;
  size_t connected_count = 0;
  size_t streaming_count = 0;
  size_t alarm_count = 0;
  size_t handover_count = 0;
  Duration longest_alarm{};
  Duration longest_handover{};
  for (const ClientEvidence& client : clients) {
    if (!client.last_heard || now - *client.last_heard > kConnectionTimeout) continue;
    ++connected_count;
    if (!client.is_streaming || now - *client.last_heard > kStreamTimeout) continue;
    ++streaming_count;
    if (client.alarm_start) {
      // The client withdraws an alarm at once, so it stands until the next packet is due.
      const Duration alarm =
          std::min(now, *client.last_heard + kFrameDuration) - *client.alarm_start;
      longest_alarm = std::max(longest_alarm, alarm);
      alarm_count +=
          alarm >= rank_delay + std::max(Duration(), kAlarmAndRoundTripBudget - client.round_trip);
    }
    if (client.handover_start && client.primary_health < standby.health) {
      ++handover_count;
      longest_handover = std::max(longest_handover, now - *client.handover_start);
    }
  }
  if (streaming_count == 0) return TakeoverDecision::kIdle;

  const Duration silence = standby.primary_silence - rank_delay;
  const bool has_majority =
      alarm_count * 2 > connected_count && standby.epoch_age > kLinkRecoveryTime;
  if ((silence > kHeartbeatTimeout && silence < kMaxFreshSilence) ||
      (has_majority && (alarm_count >= 2 || longest_alarm > kLoneAlarmDuration + rank_delay))) {
    return TakeoverDecision::kTakeOver;
  }
  const bool is_handover_due =
      standby.is_next_in_rank
          ? handover_count == standby.member_count || longest_handover > kHandoverTimeout
          : longest_handover > kSecondRankHandoverDelay;
  return is_handover_due ? TakeoverDecision::kHandOver : TakeoverDecision::kWatch;
}

}  // namespace cuckoo::mixer
