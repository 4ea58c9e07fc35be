#pragma once

#include <span>

#include "mixer/realtime/peer_stall.h"
#include "protocol/media_packets.h"

namespace cuckoo::mixer {

/// What a standby has heard from one member.
struct ClientEvidence {
  /// `own_rank` is the standby's health. A report of the primary's health counts as at least
  /// `min_primary_rank`.
  void record_packet(Time arrival_time, const protocol::UplinkPacket& packet,
                     protocol::HealthRank own_rank, protocol::HealthRank min_primary_rank = {});

  [[nodiscard]] bool is_streaming_at(Time now) const;
  /// True if the alarm began in the primary's `stall`, and the client cannot have heard the primary
  /// again before it sent its last packet.
  [[nodiscard]] bool is_alarm_explained_by(const PeerStall& stall) const;

  std::optional<Time> last_heard;
  Time first_heard = Time::min();
  bool is_streaming = false;
  protocol::HealthRank primary_rank = protocol::HealthRank::kFull;
  Duration round_trip{};
  /// Identifies the client's current alarm.
  RoomTime alarm_time;
  /// The starts of uninterrupted periods in which the client has streamed, and has: not heard the
  /// primary; also heard this standby; reported a primary that is less healthy than this standby.
  std::optional<Time> alarm_start;
  std::optional<Time> confirmation_start;
  std::optional<Time> transfer_start;
};

struct StandbyStatus {
  /// True if the primary has just fallen silent. One that members have followed through a longer
  /// silence is cut off only from this standby.
  [[nodiscard]] bool is_primary_failing() const;

  /// False if a live standby has a better rank.
  bool is_next_in_rank = true;
  /// This thread was just behind, or is at its seat limit.
  bool is_saturated = false;
  /// This thread is behind now, or just was.
  bool is_overloaded = false;
  bool is_primary_overloaded = false;
  /// The primary does not hear this standby, which therefore cannot relay.
  bool is_unheard = false;
  /// The reasons to expect that the room is no better off here: one for each of this mixer's recent
  /// failed tenures, and one if it lacks CPU. Each lengthens the evidence for a takeover. A
  /// handover needs none, because it goes to a mixer that is measured to be healthier.
  int backoff_level = 0;
  /// For how long commands have waited for the primary, if any does.
  std::optional<Duration> command_wait;
  size_t member_count = 0;
  RoomTime room_time;
  Duration primary_silence{};
  /// The primary's last stall, unless this standby is backing it up.
  PeerStall primary_stall;
  /// Since this standby learned of the current primary.
  Duration epoch_age{};
  /// From 0 to 1, and fixed for a room: its turn among the rooms that leave an overloaded mixer.
  double transfer_order = 0;
};

/// The states of the table in docs/failover.md.
enum class StandbyAction {
  kIdle,      ///< No client streams to this standby.
  kWatch,     ///< Decide again in a few milliseconds.
  kBackUp,    ///< Mix and send. The primary still owns the room.
  kTakeOver,  ///< The primary has failed.
  kHandOver,  ///< The primary still mixes, but is less healthy.
};

/// True if a backup is to serve also the members who do not stream to this standby.
bool needs_backup_for_all(Time now, const StandbyStatus& standby,
                          std::span<const ClientEvidence> clients);

StandbyAction choose_standby_action(Time now, const StandbyStatus& standby,
                                    std::span<const ClientEvidence> clients);

}  // namespace cuckoo::mixer
