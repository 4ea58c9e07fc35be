#pragma once

#include <array>
#include <cstddef>

#include "base/prefetch.h"

namespace cuckoo {

/// Starts loading `size` bytes, at least one. `address` need not be valid.
inline void prefetch_bytes(const void* address, size_t size) {
  prefetch_range(address, static_cast<const char*>(address) + size);
}

/// The memory that a recurring callback is expected to touch. A thread that serves hundreds of
/// clients finds none of them in its caches, and loads one client's set while it serves another.
/// A missing or stale range costs only time.
class WorkingSet {
 public:
  void clear() { range_count_ = 0; }

  void add_bytes(const void* address, size_t size) {
    if (size != 0 && range_count_ < ranges_.size()) ranges_[range_count_++] = {address, size};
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
      prefetch_bytes(ranges_[index].address, ranges_[index].size);
    }
  }

 private:
  struct Range {
    const void* address = nullptr;
    size_t size = 0;
  };

  size_t range_count_ = 0;
  std::array<Range, 35> ranges_;
};

}  // namespace cuckoo
