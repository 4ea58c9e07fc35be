#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace cuckoo {

/// Random and nonzero. Written as 16 hexadecimal digits.
using RoomId = uint64_t;

/// Sequence number of the member's first join. A user who leaves and returns while a take of
/// theirs is open keeps the id, and so the stem.
using MemberId = uint32_t;

/// Written as "<room id>-<number>".
struct TakeId {
  RoomId room_id = 0;
  /// Sequence number of the play command that began the take.
  uint32_t number = 0;

  auto operator<=>(const TakeId&) const = default;
};

std::string format_room_id(RoomId room_id);
Result<RoomId> parse_room_id(std::string_view text);
std::string format_take_id(TakeId take_id);
Result<TakeId> parse_take_id(std::string_view text);

}  // namespace cuckoo
