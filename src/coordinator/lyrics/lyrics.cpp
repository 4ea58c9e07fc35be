#include "coordinator/lyrics/lyrics.h"

#include <fmt/core.h>
#include <iconv.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <map>

#include "base/text.h"
#include "protocol/api/target.h"

namespace cuckoo::coordinator {
namespace {

constexpr size_t kMaxTimestampCount = 2000;
constexpr size_t kMaxLineBytes = 1000;

Error make_lyrics_error(std::string_view cause) {
  return {ErrorCode::kInvalidArgument, fmt::format("cannot read the lyrics: {}", cause)};
}

Result<std::string> decode_lyrics_text(std::string bytes) {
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
    return make_lyrics_error("the file is not Unicode text; save it as UTF-8");
  text = std::string(remove_byte_order_mark(text));
  boost::replace_all(text, "\r\n", "\n");
  std::ranges::replace(text, '\r', '\n');
  return text;
}

std::string_view trim_spaces(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

/// Accepts MM:SS, MM:SS.FRACTION, MM:SS:FRACTION and HH:MM:SS.FRACTION, also with a decimal comma.
std::optional<int64_t> parse_timestamp_ms(std::string_view text) {
  text = trim_spaces(text);
  size_t separator = text.find_first_of(".,");
  if (separator == std::string_view::npos && std::ranges::count(text, ':') == 2)
    separator = text.rfind(':');
  const std::string fraction(separator == std::string_view::npos ? "" : text.substr(separator + 1));
  const std::vector<std::string_view> fields = api::split_text(text.substr(0, separator), ':');
  if (fields.size() < 2 || fields.size() > 3 ||
      fraction.find_first_not_of("0123456789") != std::string::npos)
    return std::nullopt;
  int64_t seconds = 0;
  for (size_t index = 0; index < fields.size(); ++index) {
    const auto value = api::parse_number<uint8_t>(fields[index]);
    if (!value || (index > 0 && *value >= 60)) return std::nullopt;
    seconds = 60 * seconds + *value;
  }
  return 1000 * seconds + *api::parse_number<int>((fraction + "000").substr(0, 3));
}

/// Removes the times of single words, which are in angle or square brackets.
std::string remove_word_timestamps(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    const size_t end = text[0] == '<' || text[0] == '[' ? text.substr(0, 16).find_first_of(">]")
                                                        : std::string_view::npos;
    const bool is_timestamp =
        end != std::string_view::npos && parse_timestamp_ms(text.substr(1, end - 1));
    const bool is_repeated_space = text[0] == ' ' && result.ends_with(' ');
    if (!is_timestamp && !is_repeated_space) result += text[0];
    text.remove_prefix(is_timestamp ? end + 1 : 1);
  }
  return std::string(trim_spaces(result));
}

class LyricsParser {
 public:
  /// An error's message is the cause, without the line number.
  Status parse_line(std::string_view line) {
    std::vector<int64_t> times_ms;
    for (line = trim_spaces(line); line.starts_with('[');) {
      const size_t end = line.find(']');
      const std::string_view tag = trim_spaces(line.substr(1, end - 1));
      const auto time_ms = parse_timestamp_ms(tag);
      if (!time_ms && !times_ms.empty()) break;  // Text, such as "[Chorus]".
      if (end == std::string_view::npos) return make_tag_error(line, "lacks its closing bracket");
      if (time_ms) {
        times_ms.push_back(*time_ms);
      } else if (const Status status = parse_tag(tag); !status) {
        return status;
      }
      line = trim_spaces(line.substr(end + 1));
    }
    timestamp_count_ += times_ms.size();
    if (timestamp_count_ > kMaxTimestampCount)
      return make_cause(fmt::format("the file has over {} timestamps", kMaxTimestampCount));
    // A line without a time continues the previous one, or precedes the lyrics.
    const bool is_continuation = times_ms.empty();
    if (!is_continuation) last_times_ms_ = std::move(times_ms);
    const std::string text = remove_word_timestamps(line);
    return text.empty() && is_continuation ? Status() : add_text(text);
  }

  [[nodiscard]] api::Lyrics get_lyrics() const {
    api::Lyrics lyrics;
    for (const auto& [time_ms, text] : texts_by_time_ms_) {
      api::LyricLine& line = *lyrics.add_lines();
      line.set_start_ms(std::max<int64_t>(0, time_ms - offset_ms_));
      line.set_text(text);
    }
    return lyrics;
  }

 private:
  static Error make_cause(std::string cause) {
    return {ErrorCode::kInvalidArgument, std::move(cause)};
  }

  static Error make_tag_error(std::string_view tag, std::string_view cause) {
    return make_cause(fmt::format("{} {}", quote_text(tag), cause));
  }

  /// Ignores the title, the artist and the like.
  Status parse_tag(std::string_view tag) {
    if (tag.find_first_of("-0123456789") == 0 && tag.find_first_of(":.") != std::string_view::npos)
      return make_tag_error(tag, "is not a time such as 01:23.45");
    const size_t colon = tag.find(':');
    if (!boost::iequals(trim_spaces(tag.substr(0, colon)), "offset")) return {};
    std::string_view value = trim_spaces(tag.substr(colon + 1));
    if (value.starts_with('+')) value.remove_prefix(1);
    const auto offset_ms = value.empty() ? 0 : api::parse_number<int32_t>(value);
    if (!offset_ms) return make_tag_error(tag, "is not a whole number of milliseconds");
    offset_ms_ = *offset_ms;
    return {};
  }

  /// Lines of the same time, such as a translation, are joined.
  Status add_text(const std::string& text) {
    for (const int64_t time_ms : last_times_ms_) {
      std::string& joined = texts_by_time_ms_[time_ms];
      joined += (joined.empty() || text.empty() ? "" : "\n") + text;
      if (joined.size() > kMaxLineBytes)
        return make_cause(fmt::format("the text of one time has over {} bytes", kMaxLineBytes));
    }
    return {};
  }

  std::map<int64_t, std::string> texts_by_time_ms_;
  std::vector<int64_t> last_times_ms_;
  size_t timestamp_count_ = 0;
  /// A positive one shows the lyrics earlier.
  int64_t offset_ms_ = 0;
};

}  // namespace

Result<api::Lyrics> parse_lyrics(std::string_view bytes) {
  const Result<std::string> text = decode_lyrics_text(std::string(bytes));
  if (!text) return text.error();
  LyricsParser parser;
  size_t line_number = 0;
  for (const std::string_view line : api::split_text(*text, '\n')) {
    ++line_number;
    if (const Status status = parser.parse_line(line); !status)
      return make_lyrics_error(fmt::format("line {}: {}", line_number, status.error().message));
  }
  api::Lyrics lyrics = parser.get_lyrics();
  if (lyrics.lines().empty())
    return make_lyrics_error("no line starts with a time; an LRC line is \"[01:23.45]text\"");
  return lyrics;
}

}  // namespace cuckoo::coordinator
