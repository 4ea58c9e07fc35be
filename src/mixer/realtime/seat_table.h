#pragma once

#include "mixer/realtime/seat_channel.h"
#include "mixer/realtime/takeover_policy.h"

namespace cuckoo::mixer {

/// What a mix thread holds for one member across its handshakes. The fields before `report` are
/// used every tick, and fit in one cache line.
struct alignas(64) RoomSeat {
  [[nodiscard]] bool has_session() const { return session && !session->is_revoked; }

  std::shared_ptr<MemberSession> session;
  /// Open while the member is being mixed.
  SeatChannel channel;
  uint32_t settled_sequence = 0;
  protocol::ClientReport report;
  /// The channel's statistics when the room last stopped recording.
  SeatStatistics take_statistics;
  /// The frames that were mixed after the room's close. A new session does not reset it.
  uint32_t closed_frame_count = 0;
  /// When this mixer, as a standby, last answered one of the member's packets.
  Time last_answer_time = Time::min();
  /// Keeps one member's relayed announcements from filling the notice queue.
  TokenBucket relay_limit{20, 5};
  /// The same for its handshakes.
  TokenBucket hello_limit{25, 25};
  /// Bounds the claims that the member can cause with forged epochs.
  TokenBucket epoch_limit{0.5, 3};
};

/// One room's seats. Both arrays are indexed like RoomView::seats.
struct SeatTable {
  std::array<RoomSeat, kMaxSeats> seats;
  std::array<ClientEvidence, kMaxSeats> evidence;
};

}  // namespace cuckoo::mixer
