#include "coordinator/http/api_request.h"

#include <fmt/format.h>

#include <algorithm>

namespace cuckoo::coordinator {

Status check_text_size(std::string_view name, std::string_view text, size_t max_bytes) {
  if (!text.empty() && text.size() <= max_bytes) return {};
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("{} must have 1 to {} bytes, not {}", name, max_bytes, text.size())};
}

Status check_display_text(std::string_view name, std::string_view text, size_t max_bytes) {
  if (Status status = check_text_size(name, text, max_bytes); !status) return status;
  const auto is_control = [](uint8_t byte) { return std::iscntrl(byte) != 0; };
  if (text.find_first_not_of(' ') != std::string_view::npos &&
      std::ranges::none_of(text, is_control))
    return {};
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
