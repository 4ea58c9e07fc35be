#pragma once

#include "base/frame.h"
#include "base/token_bucket.h"
#include "mixer/realtime/takeover_policy.h"

namespace cuckoo::mixer {

/// Bounds the time that a standby spends on new alarms while their primaries send heartbeats.
/// Nearly all of these come from a burst of loss and end within two ticks, and answering and
/// relaying one of their packets costs as much as a mix (journal/worst-case-overload.md).
class AlarmBudget {
 public:
  /// An alarm waits for at most this long, and for one more packet.
  static constexpr Duration kMaxWait = 3 * kFrameDuration / 2;
  /// The gap of a member who is cut off can take two round trips. Above this one, the limit on
  /// that gap leaves no time to wait.
  static constexpr Duration kMaxRoundTrip = 80ms;

  explicit AlarmBudget(size_t seat_limit)
      : packet_limit_((kMinPacketsPerTick + static_cast<double>(seat_limit) / kSeatsPerPacket) /
                          to_seconds(kFrameDuration),
                      kBurstPacketCount) {}

  /// True if the packet of `client` that arrived at `arrival_time` is to be answered and relayed.
  bool admit_packet(Time arrival_time, const ClientEvidence& client) {
    return !client.alarm_start || arrival_time - *client.alarm_start >= kMaxWait ||
           client.round_trip > kMaxRoundTrip || packet_limit_.try_consume(arrival_time);
  }

 private:
  static constexpr double kMinPacketsPerTick = 4;
  static constexpr double kSeatsPerPacket = 128;
  static constexpr double kBurstPacketCount = 32;

  TokenBucket packet_limit_;
};

}  // namespace cuckoo::mixer
