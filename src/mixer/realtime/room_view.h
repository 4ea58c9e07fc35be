#pragma once

#include <algorithm>
#include <vector>

#include "base/datagram.h"
#include "base/ids.h"
#include "base/timeline.h"
#include "mixer/realtime/position_hold.h"
#include "protocol/announcement_log.h"
#include "protocol/capture_permit.h"
#include "protocol/media_packets.h"
#include "protocol/room.pb.h"

// What the control thread and a mix thread tell each other about a room.

namespace cuckoo::mixer {

/// The announced state of a room, in the form that a mix thread reads. Immutable once posted.
struct RoomView {
  struct Seat {
    MemberId member_id = 0;  ///< 0: free.
    uint32_t join_sequence = 0;
    bool may_sing = false;
    bool is_muted = false;
    float gain = 1;
    /// For the takes that accept frames and list this member as a participant.
    std::vector<protocol::CapturePermit> permits;
  };
  struct Mixer {
    uint32_t id = 0;
    SocketAddress address;
  };

  uint32_t sequence = 0;
  protocol::Epoch epoch = 0;
  /// What the room has paid for.
  pb::CodecProfile codec_profile = pb::CODEC_PROFILE_STANDARD;
  /// In a closed room, the start of the last segment, which is talk.
  Tick closed_tick = UINT32_MAX;
  Timeline timeline;
  std::array<Seat, kMaxSeats> seats;

  std::vector<Mixer> mixers;
  protocol::AnnouncementLog announcements;
};

/// A client that is alive sends to each of its mixers well within this time.
inline constexpr Duration kConnectionTimeout = 2500ms;

/// Counted since the start of the newest take that this mixer mixed.
struct SeatStatistics {
  uint32_t mixed_frames = 0;
  uint32_t concealed_frames = 0;
  uint32_t late_frames = 0;
  uint32_t current_gap_frames = 0;
  uint32_t longest_gap_frames = 0;
};

struct RoomSnapshot {
  struct Seat {
    uint32_t join_sequence = 0;
    /// Absent if this instance of the member was never heard.
    std::optional<Duration> silence;
    uint32_t settled_sequence = 0;
    /// The oldest take of which the member has lately sent a frame, or has one that is being saved.
    std::optional<uint32_t> saving_take_number;
    bool is_congested = false;
    Duration uplink_delay{};
    protocol::ClientReport report;
    SeatStatistics statistics;
    /// As they were after the last recorded tick.
    SeatStatistics take_statistics;

    [[nodiscard]] bool is_connected() const { return silence && *silence < kConnectionTimeout; }
    [[nodiscard]] bool has_recent_packet() const { return silence && *silence < 100ms; }
  };

  [[nodiscard]] uint32_t sum_longest_gap_frames() const {
    uint32_t sum = 0;
    for (const Seat& seat : seats) sum += seat.statistics.longest_gap_frames;
    return sum;
  }
  [[nodiscard]] int count_lost_mixers() const {
    return static_cast<int>(std::ssize(lost_mixer_ids) - std::ranges::count(lost_mixer_ids, 0U));
  }

  protocol::Epoch epoch = 0;
  /// The last expired position that a beacon has reported, and the epoch of that beacon.
  PendingPosition expired_position;
  protocol::Epoch expiry_epoch = 0;
  /// The local time at room time 0.
  Time clock_origin;
  Duration deadline{};
  /// On a standby, the time since the primary last mentioned the room.
  Duration beacon_silence{};
  /// On a standby, from the primary's last beacon.
  protocol::HealthRank empty_room_health = protocol::HealthRank::kFull;
  std::array<Seat, kMaxSeats> seats;
  /// The take of the seats' statistics.
  uint32_t statistics_take_number = 0;
  /// Ids of the room's mixers for which PeerTable::is_lost() holds; 0 where unused.
  std::array<uint32_t, 3> lost_mixer_ids{};
  /// That of the room's view.
  uint32_t sequence = 0;
  /// The mix thread has lowered the room's health, until the control thread sets it again.
  bool is_health_expired = false;
  /// On a standby, from the primary's last beacon. An overload does not count.
  protocol::HealthRank primary_health = protocol::HealthRank::kFull;
};

}  // namespace cuckoo::mixer
