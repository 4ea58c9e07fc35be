#include "base/ids.h"

#include <fmt/format.h>

#include <charconv>

#include "base/text.h"

namespace cuckoo {
namespace {

constexpr size_t kRoomIdDigits = 16;

template <typename Integer>
bool parse_integer(std::string_view text, int base, Integer& value) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, base);
  return error == std::errc() && end == text.data() + text.size();
}

}  // namespace

std::string format_room_id(RoomId room_id) { return fmt::format("{:016x}", room_id); }

Result<RoomId> parse_room_id(std::string_view text) {
  RoomId room_id = 0;
  if (text.size() == kRoomIdDigits && parse_integer(text, 16, room_id)) return room_id;
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("room id {} is not 16 hexadecimal digits", quote_text(text))};
}

std::string format_take_id(TakeId take_id) {
  return fmt::format("{}-{}", format_room_id(take_id.room_id), take_id.number);
}

Result<TakeId> parse_take_id(std::string_view text) {
  const auto room_id = parse_room_id(text.substr(0, kRoomIdDigits));
  uint32_t number = 0;
  if (room_id && text.find('-') == kRoomIdDigits &&
      parse_integer(text.substr(kRoomIdDigits + 1), 10, number)) {
    return TakeId{*room_id, number};
  }
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("take id {} is not of the form <room id>-<number>", quote_text(text))};
}

}  // namespace cuckoo
