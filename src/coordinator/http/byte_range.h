#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace cuckoo::coordinator {

/// The bytes [begin, end) of a file.
struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  bool operator==(const ByteRange&) const = default;
};

/// Evaluates a Range header (RFC 9110). Returns an empty range if it is unsatisfiable, and nothing
/// if the header is to be ignored, because it is malformed or has several ranges.
std::optional<ByteRange> parse_byte_range(std::string_view header, uint64_t file_size);

}  // namespace cuckoo::coordinator
