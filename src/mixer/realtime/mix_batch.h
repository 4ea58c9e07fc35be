#pragma once

#include <array>
#include <span>

#include "mixer/realtime/mix_room.h"

namespace cuckoo::mixer {

/// The rooms of one call of the engine. It codes one member per vector lane, and pays for whole
/// vectors, so a batch should have exactly kLaneCount coded members
/// (journal/celt-vectorization.md).
class MixBatch {
 public:
  /// Mixes leave when their batch ends, so a batch must be short.
  static constexpr size_t kMaxRoomCount = 16;
  static constexpr size_t kLaneCount = 32;

  /// Adds `room` if it fits. One that has no tick to mix at `now` takes no lanes.
  void try_add_room(MixRoom& room, Time now) {
    // A duet's packets are usually forwarded.
    const size_t member_count = room.is_mixable(now) ? room.get_member_count() : 0;
    const size_t lane_count = member_count > 2 ? member_count : 0;
    if (room_count_ == kMaxRoomCount || used_lane_count_ + lane_count > kLaneCount) return;
    rooms_[room_count_++] = &room;
    used_lane_count_ += lane_count;
  }

  /// Whether some lanes are used, and another room might fit in the rest.
  [[nodiscard]] bool is_partly_filled() const {
    return used_lane_count_ > 0 && used_lane_count_ + 3 <= kLaneCount &&
           room_count_ < kMaxRoomCount;
  }
  [[nodiscard]] std::span<MixRoom* const> get_rooms() const { return {rooms_.data(), room_count_}; }

 private:
  std::array<MixRoom*, kMaxRoomCount> rooms_{};
  size_t room_count_ = 0;
  size_t used_lane_count_ = 0;
};

}  // namespace cuckoo::mixer
