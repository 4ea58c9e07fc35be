#pragma once

#include <cstddef>

namespace cuckoo::mixer {

/// Starts loading the first `size` bytes of `object`. A session is touched once per frame period,
/// by when it has left the core's caches.
template <typename T>
void prefetch_object(const T& object, size_t size = sizeof(T)) {
  constexpr size_t kCacheLineBytes = 64;
  for (size_t offset = 0; offset < size; offset += kCacheLineBytes) {
    __builtin_prefetch(reinterpret_cast<const char*>(&object) + offset, 1);
  }
}

}  // namespace cuckoo::mixer
