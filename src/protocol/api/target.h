#pragma once

#include <charconv>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace cuckoo::api {

/// A decoded HTTP request target.
struct Target {
  /// "/v1/rooms" has two segments, and "/" has one that is empty.
  std::vector<std::string> segments;
  std::map<std::string, std::string> query;
};

/// Refuses a bad escape, text that is not UTF-8 and a repeated query parameter.
Result<Target> parse_target(std::string_view text);

/// Escapes `text` for use as one path segment or query value.
std::string percent_encode(std::string_view text);

/// Keeps empty parts.
std::vector<std::string_view> split_text(std::string_view text, char separator);

/// Returns nothing unless all of `text` is one decimal number that fits `Number`.
template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  Number value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return value;
}

}  // namespace cuckoo::api
