#pragma once

#include <span>

#include "protocol/media_packets.h"

namespace cuckoo::mixer {

/// What a standby has heard from one member.
struct ClientEvidence {
  /// `room_time` is the packet's arrival by the room clock.
  void record_packet(Time arrival_time, RoomTime room_time, const protocol::UplinkPacket& packet);

  [[nodiscard]] bool is_streaming_at(Time now) const;

  std::optional<Time> last_heard;
  /// False while the client's reports are about an earlier primary.
  bool knows_primary = true;
  bool is_streaming = false;
  Duration round_trip{};
  /// While the client is alarmed: from when that counts against the primary.
  std::optional<Time> alarm_start;
  RoomTime alarm_time;
  /// `alarm_time` by the local clock.
  Time alarm_due_time;
  /// The client's own link held up or lost the first packets of the alarm.
  bool is_alarm_late = false;
  /// The client hears this standby, but not the primary. One packet does not show that, because
  /// a link that recovers delivers the two mixers' packets in either order.
  bool is_alarm_confirmed = false;
  bool was_last_packet_confirmed = false;
  Time alarm_withdrawal_time = Time::min();
  /// Of the confirmed alarm that was just withdrawn, or that the current one continues.
  Duration withdrawn_alarm_duration{};
  protocol::HealthRank primary_health = protocol::HealthRank::kFull;
  /// While the client streams because the primary is unhealthy: since when.
  std::optional<Time> handover_start;
};

struct StandbyStatus {
  /// False if a live standby has a better rank.
  bool is_next_in_rank = true;
  protocol::HealthRank health = protocol::HealthRank::kFull;
  Duration primary_silence{};
  /// PeerTable::get_jitter() of the primary.
  Duration heartbeat_jitter{};
  Time heartbeat_resumption_time = Time::min();
  size_t member_count = 0;
  /// Since this standby learned of the current primary.
  Duration epoch_age{};
  /// The primary's own report that no member hears it.
  bool is_primary_unheard = false;
  bool is_other_standby_silent = false;
  /// The other standby fell silent together with the primary, or has only just been heard again.
  bool may_be_cut_off = false;
  /// From the OverloadDetector of the primary's thread, and of this one.
  bool is_primary_overloaded = false;
  bool is_saturated = false;
  /// False if the thread is at its seat limit.
  bool has_reserve = true;
  /// Epoch changes since the room last had none for a while.
  int recent_takeover_count = 0;
};

enum class TakeoverDecision {
  kIdle,      ///< No client streams to this standby.
  kWatch,     ///< Decide again in a few milliseconds.
  kTakeOver,  ///< The primary has failed.
  kHandOver,  ///< The primary still mixes, but drains or has lost the stores or etcd.
};

/// The rules are explained in docs/failover.md.
TakeoverDecision decide_takeover(Time now, const StandbyStatus& standby,
                                 std::span<const ClientEvidence> clients);

}  // namespace cuckoo::mixer
