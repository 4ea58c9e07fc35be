#pragma once

#include <cstddef>
#include <memory>
#include <numeric>
#include <optional>
#include <vector>

#include "base/check.h"
#include "mixer/engine/mix_engine.h"

namespace cuckoo::engine {

/// Uninitialized, cache-line-aligned slots of equal size. A page is resident only once written.
class SlotArray {
 public:
  SlotArray(size_t slot_count, size_t slot_bytes)
      : stride_((slot_bytes + sizeof(CacheLine) - 1) / sizeof(CacheLine)),
        lines_(std::make_unique_for_overwrite<CacheLine[]>(slot_count * stride_)) {}

  template <typename T>
  T* get_slot(size_t index) {
    return reinterpret_cast<T*>(&lines_[index * stride_]);
  }

 private:
  struct alignas(64) CacheLine {
    std::byte bytes[64];
  };
  size_t stride_;
  std::unique_ptr<CacheLine[]> lines_;
};

/// Allocates channel ids, the most recently released first, so that resident slots are reused.
class ChannelPool {
 public:
  explicit ChannelPool(size_t capacity) : free_ids_(capacity), is_open_(capacity) {
    std::iota(free_ids_.rbegin(), free_ids_.rend(), 0);
  }

  std::optional<ChannelId> acquire_id() {
    if (free_ids_.empty()) return std::nullopt;
    const ChannelId id = free_ids_.back();
    free_ids_.pop_back();
    is_open_[id] = true;
    return id;
  }

  [[nodiscard]] size_t get_free_count() const { return free_ids_.size(); }

  void release_id(ChannelId id) {
    CUCKOO_CHECK(id < is_open_.size() && is_open_[id]);
    is_open_[id] = false;
    free_ids_.push_back(id);
  }

 private:
  std::vector<ChannelId> free_ids_;
  std::vector<bool> is_open_;
};

}  // namespace cuckoo::engine
