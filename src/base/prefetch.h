#pragma once

#include <cstddef>

// A mixer touches a session once per frame period, by when it has left the core's caches.

namespace cuckoo {

/// Starts loading the non-empty range [start, end).
inline void prefetch_range(const void* start, const void* end) {
  constexpr size_t kCacheLineBytes = 64;
  const auto* bytes = static_cast<const char*>(start);
  const size_t last_offset = static_cast<const char*>(end) - bytes - 1;
  for (size_t offset = 0; offset < last_offset; offset += kCacheLineBytes) {
    __builtin_prefetch(bytes + offset, 1);
  }
  __builtin_prefetch(bytes + last_offset, 1);
  // GCC removes calls to a function that does nothing but prefetch.
  asm volatile("");
}

/// Starts loading the first `size` bytes of `object`.
template <typename T>
void prefetch_object(const T& object, size_t size = sizeof(T)) {
  prefetch_range(&object, reinterpret_cast<const char*>(&object) + size);
}

}  // namespace cuckoo
