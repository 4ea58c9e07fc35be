#pragma once

#include <optional>

#include "base/result.h"

// The lexical parts of an LRC file.

namespace cuckoo::coordinator {

/// Returns UTF-8 whose line breaks are all '\n', or nothing if `bytes` are not Unicode text. A byte
/// order mark starts a line, because it starts each of several joined files.
std::optional<std::string> decode_lyrics_text(std::string bytes);

/// Removes Unicode's spaces, control characters and invisible characters from both ends.
std::string_view trim_invisible_characters(std::string_view text);
/// The same, only at the start.
std::string_view trim_leading_characters(std::string_view text);

/// A pair of brackets at the start of a text.
struct LyricsTag {
  /// Trimmed.
  std::string_view content;
  /// Including the brackets.
  size_t size = 0;
};
/// Square brackets can be nested, and those of CJK input methods count too.
std::optional<LyricsTag> find_square_tag(std::string_view text);
std::optional<LyricsTag> find_angle_tag(std::string_view text);

/// Accepts the forms in docs/api.md, also in full-width characters.
std::optional<int64_t> parse_timestamp_ms(std::string_view text);
/// True if `text` has only digits and the separators of a time, so that it was meant as one.
bool resembles_timestamp(std::string_view text);

}  // namespace cuckoo::coordinator
