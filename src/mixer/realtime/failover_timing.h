#pragma once

#include "base/frame.h"

// The timeouts of a failover, which docs/failover.md derives.

namespace cuckoo::mixer {

inline constexpr Duration kHeartbeatInterval = 15ms;
/// The longest stall of a mixer or a path that changes no room's owner.
inline constexpr Duration kMaxStall = 250ms;
/// The longest interruption of audio that a failure may cause.
inline constexpr Duration kMaxGap = 300ms;

/// A standby mixes for the members who stream to it once its primary is silent for this long.
inline constexpr Duration kBackupTimeout = kHeartbeatInterval * 7 / 3;
/// While heartbeats continue, it does once an alarm and its round trip add up to this. The rest of
/// kMaxGap is for the client's alarm timeout, the wait for a tick, and lost packets.
inline constexpr Duration kBackupAlarmTimeout = kMaxGap / 2 - 2 * kFrameDuration;
/// A mixer that is silent for this long has failed.
inline constexpr Duration kOwnershipTimeout = kMaxStall + 2 * kHeartbeatInterval;
/// A member counts towards a majority for this long after its last packet. Keepalives are 1 s
/// apart, and a lost one is repeated twice in the remainder.
inline constexpr Duration kWitnessTimeout = 1500ms;
/// An announcement and a handshake take three round trips.
inline constexpr Duration kMaxSessionSetupTime = 600ms;
/// A client that streams sends at least one packet in this time, if only a probe.
inline constexpr Duration kStreamTimeout = 6 * kFrameDuration;
/// A mixer that is given a room backs it up for this long beforehand, to warm its codecs.
inline constexpr Duration kWarmUpTime = 6 * kFrameDuration;
/// The time in which a second standby hears that the first has taken a room.
inline constexpr Duration kRankDelay = 6 * kHeartbeatInterval;
/// An overload or a loss of etcd moves a room once it has lasted one to two times this long.
inline constexpr Duration kSlowTransferTimeout = 4 * kOwnershipTimeout;
/// Each level of a standby's backoff adds this to the alarms that depose a primary with heartbeats.
inline constexpr Duration kAlarmBackoff = 2s;
inline constexpr int kMaxBackoffLevel = 3;
/// Two servers' monotonic clocks differ in rate by less than one part in this many.
inline constexpr int64_t kClockRateTolerance = 1000;

}  // namespace cuckoo::mixer
