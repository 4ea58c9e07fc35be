#pragma once

#include <string_view>

#include "base/frame.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/timeline.h"
#include "protocol/room.pb.h"
#include "protocol/seat_costs.h"

namespace cuckoo::protocol {

inline constexpr size_t kMaxNameBytes = 128;
inline constexpr size_t kMaxUserIdBytes = 128;
inline constexpr size_t kMaxSongFieldBytes = 128;
/// Song positions end at four hours.
inline constexpr uint32_t kMaxFrameIndex = 4 * 3600 * 50;
inline constexpr float kMinGainDb = -40;
inline constexpr float kMaxGainDb = 12;
/// Events kept for members who are behind, and for recognizing a retried command.
inline constexpr int kRecentEventCount = 64;

/// A member who sends nothing for this long loses the seat, and can join again if one is free.
inline constexpr Duration kMemberTimeout = 60s;
/// A song that is paused or has no length is stopped when no member has been heard, and no command
/// given, for this long.
inline constexpr Duration kAbandonedSongTimeout = 30s;
/// A room is closed when it has had no member and no command for this long.
inline constexpr Duration kEmptyRoomTimeout = 120s;
/// How long a stopped take waits for an unreachable member, counted while the stores are writable.
inline constexpr Duration kSealGracePeriod = 20s;

/// The one transition function of a room, run by primaries, standbys and clients alike.
/// Requires event.sequence() == state.sequence() + 1.
void apply_event(pb::RoomState& state, const pb::RoomEvent& event);

/// The seats of a mixer's capacity that a room takes.
int get_seat_price(const pb::RoomSettings& settings);

const pb::Member* find_member(const pb::RoomState& state, std::string_view user_id);
const pb::Member* find_member(const pb::RoomState& state, MemberId member_id);

/// The position at which a take of `song` ends at the latest.
inline uint32_t get_song_end(const pb::Song& song) {
  return song.frame_count() != 0 ? song.frame_count() : kMaxFrameIndex;
}

bool is_take_writable(const pb::RoomState& state, uint32_t take_number);

Timeline make_timeline(const pb::RoomState& state);
Timeline::Segment make_timeline_segment(const pb::Segment& segment);

/// For the error of a leave.
inline bool implies_no_seat(const Error& error) {
  return error.code == ErrorCode::kConflict || error.code == ErrorCode::kNotFound ||
         error.code == ErrorCode::kPermissionDenied;
}

}  // namespace cuckoo::protocol
