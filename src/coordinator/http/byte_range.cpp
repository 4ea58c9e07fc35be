#include "coordinator/http/byte_range.h"

#include <algorithm>

#include "protocol/api/target.h"

namespace cuckoo::coordinator {

std::optional<ByteRange> parse_byte_range(std::string_view header, uint64_t file_size) {
  constexpr std::string_view kUnit = "bytes=";
  if (!header.starts_with(kUnit)) return std::nullopt;
  const auto parts = api::split_text(header.substr(kUnit.size()), '-');
  if (parts.size() != 2) return std::nullopt;
  const auto first = api::parse_number<uint64_t>(parts[0]);
  const auto last = api::parse_number<uint64_t>(parts[1]);
  if (parts[0].empty() && last) return ByteRange{file_size - std::min(*last, file_size), file_size};
  if (!first || (!parts[1].empty() && (!last || *last < *first))) return std::nullopt;
  return ByteRange{std::min(*first, file_size), last && *last < file_size ? *last + 1 : file_size};
}

}  // namespace cuckoo::coordinator
