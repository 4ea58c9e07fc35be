#include "coordinator/lyrics/lyrics.h"

#include <fmt/core.h>

#include <boost/algorithm/string/predicate.hpp>
#include <map>

#include "base/text.h"
#include "coordinator/lyrics/lyrics_text.h"
#include "protocol/api/target.h"

namespace cuckoo::coordinator {
namespace {

constexpr size_t kMaxTimestampCount = 2000;
constexpr size_t kMaxLineBytes = 1000;

Error make_lyrics_error(std::string_view cause) {
  return {ErrorCode::kInvalidArgument, fmt::format("cannot read the lyrics: {}", cause)};
}

Error make_line_error(std::string cause) { return {ErrorCode::kInvalidArgument, std::move(cause)}; }

Error make_tag_error(std::string_view tag, std::string_view cause) {
  return make_line_error(fmt::format("{} {}", quote_text(tag), cause));
}

/// Returns the value of `tag` if it is "NAME:VALUE" with that name.
std::optional<std::string_view> find_tag_value(std::string_view tag, std::string_view name) {
  const size_t colon = tag.find(':');
  if (!boost::iequals(trim_invisible_characters(tag.substr(0, colon)), name)) return std::nullopt;
  return trim_invisible_characters(tag.substr(colon + 1));
}

/// Returns the words of a tag such as [bg:WORDS], for background vocals. Any name will do if the
/// words have times.
std::optional<std::string_view> find_tagged_words(std::string_view tag) {
  const size_t colon = tag.find(':');
  if (colon == std::string_view::npos) return std::nullopt;
  const std::string_view words = trim_invisible_characters(tag.substr(colon + 1));
  const std::optional<LyricsTag> first_tag = find_angle_tag(words);
  if (first_tag && parse_timestamp_ms(first_tag->content)) return words;
  return find_tag_value(tag, "bg");
}

/// True if `line` starts with a time that lacks its square brackets, as "(01:23.45)text" does.
bool starts_with_bare_timestamp(std::string_view line) {
  if (line.starts_with('(') || line.starts_with('{')) line.remove_prefix(1);
  const std::string_view time = line.substr(0, line.find_first_not_of("0123456789:.,"));
  const bool has_fraction = time.find_first_of(".,") < time.find_last_of("0123456789") ||
                            std::ranges::count(time, ':') > 1;
  return (has_fraction || line.substr(time.size()).starts_with(']')) && parse_timestamp_ms(time);
}

class LyricsParser {
 public:
  /// An error's message is the cause, without the line number.
  Status parse_line(std::string_view line) {
    for (line = trim_invisible_characters(line); !line.empty();) {
      const Result<bool> has_time = take_leading_tags(line);
      if (!has_time) return has_time.error();
      std::string text;
      take_words(line, *has_time, text);
      // Joining it to the previous line would move it silently.
      if (!*has_time && !line.empty())
        return make_tag_error(text, "precedes the line's time; start the line with its time");
      if (!*has_time && starts_with_bare_timestamp(text))
        return make_tag_error(text, "needs square brackets around its time, as in [01:23.45]");
      text = std::string(trim_invisible_characters(text));
      // A line without a time continues the previous one, or precedes the lyrics.
      if (const Status status = text.empty() && !*has_time ? Status() : add_text(text); !status)
        return status;
    }
    return {};
  }

  [[nodiscard]] api::Lyrics get_lyrics() const {
    api::Lyrics lyrics;
    for (const auto& [time_ms, text] : texts_by_time_ms_) {
      api::LyricLine& line = *lyrics.add_lines();
      line.set_start_ms(std::max<int64_t>(0, time_ms - offset_ms_.value_or(0)));
      line.set_text(text);
    }
    return lyrics;
  }

 private:
  /// Removes the tags before the text of `line`, and returns whether any is a time.
  Result<bool> take_leading_tags(std::string_view& line) {
    std::vector<int64_t> times_ms;
    while (const std::optional<LyricsTag> tag = find_square_tag(line)) {
      if (const auto time_ms = parse_timestamp_ms(tag->content)) {
        times_ms.push_back(*time_ms);
      } else if (resembles_timestamp(tag->content)) {
        return make_tag_error(tag->content, "is not a time such as 01:23.45");
      } else if (!times_ms.empty() || find_tagged_words(tag->content) ||
                 (!line.starts_with('[') && tag->content.find(':') == std::string_view::npos)) {
        break;  // Text, such as "[Chorus]" after a time, or a duet's part in full-width brackets.
      } else if (const Status status = parse_tag(tag->content); !status) {
        return status.error();
      }
      line = trim_leading_characters(line.substr(tag->size));
    }
    if (times_ms.empty()) {
      if (line.starts_with('[') && line.find(']') == std::string_view::npos)
        return make_tag_error(line, "lacks its closing bracket");
      return false;
    }
    timestamp_count_ += times_ms.size();
    if (timestamp_count_ > kMaxTimestampCount)
      return make_line_error(fmt::format("the file has over {} timestamps", kMaxTimestampCount));
    last_times_ms_ = std::move(times_ms);
    return true;
  }

  /// Moves the words of `line` to `text`, without their times. Stops at a time in square brackets
  /// that has text and cannot be a word's: the line has no time, or a later one.
  void take_words(std::string_view& line, bool has_time, std::string& text) const {
    while (!line.empty()) {
      const std::optional<LyricsTag> square_tag = find_square_tag(line);
      const std::optional<LyricsTag> tag = square_tag ? square_tag : find_angle_tag(line);
      const auto time_ms = tag ? parse_timestamp_ms(tag->content) : std::nullopt;
      const auto words = square_tag && !time_ms ? find_tagged_words(tag->content) : std::nullopt;
      if (!time_ms && !words) {
        if (line[0] != ' ' || !text.ends_with(' ')) text += line[0];
        line.remove_prefix(1);
        continue;
      }
      if (time_ms && square_tag && tag->size < line.size() &&
          (!has_time || *time_ms < std::ranges::min(last_times_ms_)))
        return;
      line.remove_prefix(tag->size);
      if (!words) continue;
      if (!text.ends_with(' ')) text += ' ';
      for (std::string_view rest = *words; !rest.empty();) {
        take_words(rest, has_time, text);
        if (const auto word_tag = find_square_tag(rest)) rest.remove_prefix(word_tag->size);
      }
    }
  }

  /// Ignores the title, the artist and the like.
  Status parse_tag(std::string_view tag) {
    if (tag.find_first_of("-0123456789") == 0 && tag.find_first_of(":.") != std::string_view::npos)
      return make_tag_error(tag, "is not a time such as 01:23.45");
    std::optional<std::string_view> value = find_tag_value(tag, "offset");
    if (!value || value->empty()) return {};
    if (value->starts_with('+')) value->remove_prefix(1);
    const auto offset_ms = api::parse_number<int32_t>(*value);
    if (!offset_ms) return make_tag_error(tag, "is not a whole number of milliseconds");
    if (offset_ms_.value_or(*offset_ms) != *offset_ms)
      return make_tag_error(tag, "differs from an earlier offset; keep only one");
    offset_ms_ = offset_ms;
    return {};
  }

  /// Lines of the same time, such as a translation, are joined.
  Status add_text(const std::string& text) {
    for (const int64_t time_ms : last_times_ms_) {
      std::string& joined = texts_by_time_ms_[time_ms];
      joined += (joined.empty() || text.empty() ? "" : "\n") + text;
      if (joined.size() > kMaxLineBytes)
        return make_line_error(
            fmt::format("the text of one time has over {} bytes", kMaxLineBytes));
    }
    return {};
  }

  std::map<int64_t, std::string> texts_by_time_ms_;
  std::vector<int64_t> last_times_ms_;
  size_t timestamp_count_ = 0;
  /// A positive one shows the lyrics earlier.
  std::optional<int32_t> offset_ms_;
};

}  // namespace

Result<api::Lyrics> parse_lyrics(std::string_view bytes) {
  const std::optional<std::string> text = decode_lyrics_text(std::string(bytes));
  if (!text) return make_lyrics_error("the file is not Unicode text; save it as UTF-8");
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
