#include "coordinator/lyrics/lyrics_text.h"

#include <iconv.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/locale/utf.hpp>
#include <memory>

#include "base/text.h"
#include "protocol/api/target.h"

namespace cuckoo::coordinator {
namespace {

constexpr std::string_view kDigits = "0123456789";

/// Removes the first character of `text`, which is UTF-8, and returns it.
char32_t take_code_point(std::string_view& text) {
  const char* next = text.data();
  const char32_t code_point =
      boost::locale::utf::utf_traits<char>::decode(next, text.data() + text.size());
  text.remove_prefix(next - text.data());
  return code_point;
}

bool is_invisible(char32_t code_point) {
  constexpr std::array<std::pair<char32_t, char32_t>, 12> kRanges = {{{0, 0x20},
                                                                      {0x7F, 0xA0},
                                                                      {0xAD, 0xAD},
                                                                      {0x61C, 0x61C},
                                                                      {0x1680, 0x1680},
                                                                      {0x180E, 0x180E},
                                                                      {0x2000, 0x200F},
                                                                      {0x2028, 0x202F},
                                                                      {0x205F, 0x206F},
                                                                      {0x3000, 0x3000},
                                                                      {0x3164, 0x3164},
                                                                      {0xFFA0, 0xFFA0}}};
  return std::ranges::any_of(kRanges, [&](const auto& range) {
    return range.first <= code_point && code_point <= range.second;
  });
}

/// Returns the ASCII character of a full-width one, and '?' for any other that is not ASCII.
char convert_to_ascii(char32_t code_point) {
  constexpr char32_t kFullWidthOffset = 0xFEE0;
  if (code_point == U'【') return '[';
  if (code_point == U'】') return ']';
  if (code_point >= U'！' && code_point <= U'～') code_point -= kFullWidthOffset;
  return code_point < 0x80 ? static_cast<char>(code_point) : '?';
}

std::string normalize_timestamp(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    const char32_t code_point = take_code_point(text);
    if (!is_invisible(code_point)) result += convert_to_ascii(code_point);
  }
  return result;
}

std::optional<LyricsTag> find_tag(std::string_view text, char opening, char closing) {
  // Bounds the work for a line of opening brackets.
  constexpr int kMaxDepth = 4;
  std::string_view rest = text;
  if (rest.empty() || convert_to_ascii(take_code_point(rest)) != opening) return std::nullopt;
  const std::string_view content = rest;
  for (int depth = 1; !rest.empty() && depth <= kMaxDepth;) {
    const size_t content_size = content.size() - rest.size();
    const char character = convert_to_ascii(take_code_point(rest));
    if (character == opening) ++depth;
    if (character == closing && --depth == 0)
      return LyricsTag{trim_invisible_characters(content.substr(0, content_size)),
                       text.size() - rest.size()};
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> decode_lyrics_text(std::string bytes) {
  const bool is_utf16 = bytes.starts_with("\xff\xfe") || bytes.starts_with("\xfe\xff");
  const std::shared_ptr<void> converter(iconv_open("UTF-8", is_utf16 ? "UTF-16" : "UTF-8"),
                                        iconv_close);
  std::string text(2 * bytes.size(), '\0');
  char* input = bytes.data();
  char* output = text.data();
  size_t input_size = bytes.size();
  size_t free_size = text.size();
  iconv(converter.get(), &input, &input_size, &output, &free_size);
  text.resize(text.size() - free_size);
  if (input_size != 0 || text.find('\0') != std::string::npos || !is_valid_utf8(text))
    return std::nullopt;
  text = std::string(remove_byte_order_mark(text));
  for (const char* line_break :
       {"\r\n", "\r", "\v", "\f", "\u0085", "\u2028", "\u2029", "\n\ufeff"})
    boost::replace_all(text, line_break, "\n");
  boost::replace_all(text, "\ufeff[", "\n[");
  boost::replace_all(text, "\ufeff", "");
  return text;
}

std::string_view trim_leading_characters(std::string_view text) {
  for (std::string_view rest = text; !rest.empty() && is_invisible(take_code_point(rest));)
    text = rest;
  return text;
}

std::string_view trim_invisible_characters(std::string_view text) {
  text = trim_leading_characters(text);
  size_t size = 0;
  for (std::string_view rest = text; !rest.empty();) {
    if (!is_invisible(take_code_point(rest))) size = text.size() - rest.size();
  }
  return text.substr(0, size);
}

std::optional<LyricsTag> find_square_tag(std::string_view text) { return find_tag(text, '[', ']'); }
std::optional<LyricsTag> find_angle_tag(std::string_view text) { return find_tag(text, '<', '>'); }

std::optional<int64_t> parse_timestamp_ms(std::string_view text) {
  std::string time = normalize_timestamp(text);
  // A tool that shifts all times can make the first ones negative.
  const bool is_negative = time.starts_with('-');
  if (is_negative) time.erase(0, 1);
  // One lyrics service numbers its credits, as in 00:00.00-1.
  if (const size_t dash = time.find('-');
      dash != std::string::npos && time.find('.') < dash &&
      time.find_first_not_of(kDigits, dash + 1) == std::string::npos)
    time.resize(dash);
  if (time.find(':') == std::string::npos && std::ranges::count(time, '.') == 2)
    time[time.find('.')] = ':';
  size_t separator = time.find_first_of(".,");
  if (separator == std::string::npos && std::ranges::count(time, ':') >= 2)
    separator = time.rfind(':');
  const std::string fraction = separator == std::string::npos ? "" : time.substr(separator + 1);
  const std::vector<std::string_view> fields =
      api::split_text(std::string_view(time).substr(0, separator), ':');
  if (fields.size() < 2 || fields.size() > 3 ||
      fraction.find_first_not_of(kDigits) != std::string::npos)
    return std::nullopt;
  int64_t seconds = 0;
  for (size_t index = 0; index < fields.size(); ++index) {
    const auto value = api::parse_number<uint8_t>(fields[index]);
    // 59.996 s is rounded to 60.00.
    if (!value || (index > 0 && *value > 60)) return std::nullopt;
    seconds = 60 * seconds + *value;
  }
  const int64_t time_ms = 1000 * seconds + *api::parse_number<int>((fraction + "000").substr(0, 3));
  return is_negative ? -time_ms : time_ms;
}

bool resembles_timestamp(std::string_view text) {
  const std::string time = normalize_timestamp(text);
  const size_t separator = time.find_first_of(":.,;'");
  // A count-in such as "1,2,3,4" has more fields than a time.
  return separator != std::string::npos && std::ranges::count(time, ',') < 3 &&
         time.find_first_of(kDigits, separator) != std::string::npos &&
         time.find_first_not_of("0123456789:.,;'+-") == std::string::npos;
}

}  // namespace cuckoo::coordinator
