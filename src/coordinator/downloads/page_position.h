#pragma once

#include <array>

#include "coordinator/http/api_request.h"

namespace cuckoo::coordinator {

/// A page token: `Count` numbers, each followed by a dot, and then a suffix: the store's own token,
/// or a revision above 1.
template <size_t Count>
struct PagePosition {
  std::array<uint32_t, Count> numbers{};
  std::string suffix;
};

template <size_t Count>
Result<PagePosition<Count>> parse_page_token(std::string_view token) {
  PagePosition<Count> position;
  if (token.empty()) return position;
  for (uint32_t& number : position.numbers) {
    const size_t size = token.find('.');
    const auto value = api::parse_number<uint32_t>(token.substr(0, size));
    if (!value || size == std::string_view::npos) return make_page_token_error();
    number = *value;
    token.remove_prefix(size + 1);
  }
  position.suffix = token;
  return position;
}

}  // namespace cuckoo::coordinator
