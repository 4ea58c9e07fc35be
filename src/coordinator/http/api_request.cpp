#include "coordinator/http/api_request.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/utf.hpp>

namespace cuckoo::coordinator {
namespace {

/// Unicode's general categories Cc, Zl and Zp.
bool is_control_character(uint32_t code_point) {
  return code_point < 0x20 || (code_point >= 0x7F && code_point <= 0x9F) || code_point == 0x2028 ||
         code_point == 0x2029;
}

/// Unicode's spaces (Zs) and Default_Ignorable_Code_Point, and the blank Braille pattern.
bool is_invisible_character(uint32_t code_point) {
  constexpr std::pair<uint32_t, uint32_t> kRanges[] = {
      {0x20, 0x20},       {0xA0, 0xA0},      {0xAD, 0xAD},     {0x34F, 0x34F},   {0x61C, 0x61C},
      {0x115F, 0x1160},   {0x1680, 0x1680},  {0x17B4, 0x17B5}, {0x180B, 0x180F}, {0x2000, 0x200F},
      {0x202A, 0x202F},   {0x205F, 0x206F},  {0x2800, 0x2800}, {0x3000, 0x3000}, {0x3164, 0x3164},
      {0xFE00, 0xFE0F},   {0xFEFF, 0xFEFF},  {0xFFA0, 0xFFA0}, {0xFFF0, 0xFFF8}, {0x1BCA0, 0x1BCA3},
      {0x1D173, 0x1D17A}, {0xE0000, 0xE0FFF}};
  return std::ranges::any_of(kRanges, [&](const auto& range) {
    return code_point >= range.first && code_point <= range.second;
  });
}

bool is_display_text(std::string_view text) {
  namespace utf = boost::locale::utf;
  bool has_visible_character = false;
  const char* const end = text.data() + text.size();
  for (const char* position = text.data(); position != end;) {
    const uint32_t code_point = utf::utf_traits<char>::decode(position, end);
    if (!utf::is_valid_codepoint(code_point) || is_control_character(code_point)) return false;
    has_visible_character |= !is_invisible_character(code_point);
  }
  return has_visible_character;
}

}  // namespace

Status check_text_size(std::string_view name, std::string_view text, size_t max_bytes) {
  if (!text.empty() && text.size() <= max_bytes) return {};
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("{} must have 1 to {} bytes, not {}", name, max_bytes, text.size())};
}

Status check_display_text(std::string_view name, std::string_view text, size_t max_bytes) {
  if (Status status = check_text_size(name, text, max_bytes); !status) return status;
  if (is_display_text(text)) return {};
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("{} must not be blank or have a control character", name)};
}

std::string ApiRequest::get_text(const std::string& name) const {
  const auto entry = query.find(name);
  return entry == query.end() ? "" : entry->second;
}

Result<int64_t> ApiRequest::get_integer(const std::string& name, int64_t minimum, int64_t maximum,
                                        std::optional<int64_t> default_value) const {
  const auto value =
      query.contains(name) ? api::parse_number<int64_t>(get_text(name)) : default_value;
  return check_range(name, value, minimum, maximum);
}

Result<int64_t> check_range(std::string_view name, std::optional<int64_t> value, int64_t minimum,
                            int64_t maximum) {
  if (value && *value >= minimum && *value <= maximum) return *value;
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("{} must be an integer from {} to {}{}", name, minimum, maximum,
                           value ? fmt::format(", not {}", *value) : "")};
}

}  // namespace cuckoo::coordinator
