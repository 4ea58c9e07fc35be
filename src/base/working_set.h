#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <functional>

#include "base/prefetch.h"

namespace cuckoo {

/// Starts loading `size` bytes, at least one. `address` need not be valid.
inline void prefetch_bytes(const void* address, size_t size) {
  if (address != nullptr) prefetch_range(address, static_cast<const char*>(address) + size);
}

/// A std::function starts with its captures if they fit in two words, and otherwise with their
/// address. Prefetching a word that is not an address has no effect.
inline void prefetch_captures(const std::function<void()>& callback) {
  std::array<const void*, 2> words{};
  std::memcpy(static_cast<void*>(&words), static_cast<const void*>(&callback), sizeof words);
  prefetch_bytes(words[0], 64);
  // For a timer of an emulated link, this is the packet.
  prefetch_bytes(words[1], 512);
}

/// The memory that a recurring callback is expected to touch. A thread that serves hundreds of
/// clients finds none of them in its caches, and loads one client's set while it serves another.
/// A missing or stale range costs only time.
class WorkingSet {
 public:
  void clear() { range_count_ = 0; }

  void add_bytes(const void* address, size_t size) {
    if (size != 0 && range_count_ < ranges_.size())
      ranges_[range_count_++] = {reinterpret_cast<uintptr_t>(address), size};
  }
  template <typename T>
  void add_object(const T& object) {
    add_bytes(&object, sizeof(T));
  }
  /// Adds the part of one object from the start of `first` to the start of `end`.
  void add_range(const auto& first, const auto& end) {
    add_bytes(&first, reinterpret_cast<const char*>(&end) - reinterpret_cast<const char*>(&first));
  }

  /// Loads what prefetch_ranges() reads.
  void prefetch_list() const { prefetch_bytes(this, sizeof(*this)); }
  void prefetch_ranges() const {
    for (size_t index = 0; index < range_count_; ++index) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      prefetch_bytes(reinterpret_cast<const void*>(static_cast<uintptr_t>(ranges_[index].address)),
                     ranges_[index].size);
    }
  }

 private:
  struct Range {
    uint64_t address : 48 = 0;
    uint64_t size : 16 = 0;
  };

  size_t range_count_ = 0;
  std::array<Range, 47> ranges_;
};

}  // namespace cuckoo
