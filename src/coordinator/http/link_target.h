#pragma once

#include <span>
#include <string>

namespace cuckoo::coordinator {

/// True if the request target has the query parameter `token`.
bool has_link_token(std::string_view target);

/// Returns a target with a link without the parameters other than `token` and `known_names`.
/// Services append theirs unescaped, more than once, or after a second '?', which
/// api::parse_target() would refuse.
std::string remove_tracking_parameters(std::string_view target,
                                       std::span<const std::string> known_names);

}  // namespace cuckoo::coordinator
