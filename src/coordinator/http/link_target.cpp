#include "coordinator/http/link_target.h"

#include <algorithm>

namespace cuckoo::coordinator {

bool has_link_token(std::string_view target) {
  target.remove_prefix(std::min(target.find('?'), target.size()));
  return target.starts_with("?token=") || target.find("&token=") != std::string_view::npos;
}

std::string remove_tracking_parameters(std::string_view target,
                                       std::span<const std::string> known_names) {
  if (!has_link_token(target)) return std::string(target);
  size_t separator = target.find('?');
  std::string result(target.substr(0, separator + 1));
  while (separator != std::string_view::npos) {
    target.remove_prefix(separator + 1);
    separator = target.find_first_of("?&");
    const std::string_view parameter = target.substr(0, separator);
    const std::string_view name = parameter.substr(0, parameter.find('='));
    if (name != "token" && std::ranges::count(known_names, name) == 0) continue;
    if (result.back() != '?') result += '&';
    result += parameter;
  }
  return result;
}

}  // namespace cuckoo::coordinator
