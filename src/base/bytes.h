#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <type_traits>

namespace cuckoo {

using ByteSpan = std::span<const uint8_t>;
using MutableByteSpan = std::span<uint8_t>;

inline ByteSpan as_byte_span(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

/// The bytes of an integer, or of an array or struct of integers without padding.
template <typename Value>
  requires std::has_unique_object_representations_v<Value>
ByteSpan get_object_bytes(const Value& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof value};
}

inline std::string_view as_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace cuckoo
