#include "protocol/api/target.h"

#include <fmt/core.h>
#include <google/protobuf/stubs/strutil.h>

#include <algorithm>

#include "base/text.h"

namespace cuckoo::api {
namespace {

std::optional<std::string> percent_decode(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    uint8_t byte = text[index];
    if (byte == '%') {
      if (index + 2 >= text.size()) return std::nullopt;
      const char* const digits = &text[index + 1];
      if (std::from_chars(digits, digits + 2, byte, 16).ptr != digits + 2) return std::nullopt;
      index += 2;
    }
    decoded.push_back(static_cast<char>(byte));
  }
  if (!is_valid_utf8(decoded)) return std::nullopt;
  return decoded;
}

}  // namespace

Result<Target> parse_target(std::string_view text) {
  const Error encoding_error{ErrorCode::kInvalidArgument,
                             "the request target must be a path in percent-encoded UTF-8"};
  if (!text.starts_with('/')) return encoding_error;
  const size_t path_size = std::min(text.find('?'), text.size());
  Target target;
  for (const std::string_view part : split_text(text.substr(1, path_size - 1), '/')) {
    auto segment = percent_decode(part);
    if (!segment) return encoding_error;
    target.segments.push_back(std::move(*segment));
  }
  std::string query(text.substr(std::min(path_size + 1, text.size())));
  std::ranges::replace(query, '+', ' ');
  for (const std::string_view part : split_text(query, '&')) {
    if (part.empty()) continue;
    const size_t name_size = std::min(part.find('='), part.size());
    const auto name = percent_decode(part.substr(0, name_size));
    const auto value = percent_decode(part.substr(std::min(name_size + 1, part.size())));
    if (!name || !value) return encoding_error;
    if (!target.query.emplace(*name, *value).second) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("query parameter {} is repeated", percent_encode(*name))};
    }
  }
  return target;
}

std::string percent_encode(std::string_view text) {
  std::string encoded;
  for (const char character : text) {
    if (google::protobuf::ascii_isalnum(character) ||
        std::string_view("-_.~").find(character) != std::string_view::npos) {
      encoded.push_back(character);
    } else {
      encoded += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  return encoded;
}

std::vector<std::string_view> split_text(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (size_t end = text.find(separator); end != std::string_view::npos;
       end = text.find(separator)) {
    parts.push_back(text.substr(0, end));
    text.remove_prefix(end + 1);
  }
  parts.push_back(text);
  return parts;
}

}  // namespace cuckoo::api
