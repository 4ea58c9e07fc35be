#pragma once

#include <bit>
#include <string>
#include <type_traits>

namespace cuckoo::exporting {

static_assert(std::endian::native == std::endian::little);

template <typename Integer>
std::string encode_integer(std::type_identity_t<Integer> value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

}  // namespace cuckoo::exporting
