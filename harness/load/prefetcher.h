#pragma once

#include "base/working_set.h"

namespace cuckoo::load {

/// Loads the working set of this thread's next timer in portions, while the current timer runs.
/// A core has only about 16 loads in flight, so it would stall on a whole set of 200 cache lines.
class Prefetcher {
 public:
  /// Drops the rest of the previous set. `working_set` can be null.
  static void start_loading(const WorkingSet* working_set) {
    cursor = {};
    if (working_set != nullptr) cursor.ranges = working_set->get_ranges();
    load_portion();
  }

  static void load_portion() { load_lines(kPortionLineCount); }
  static void finish_loading() { load_lines(SIZE_MAX); }

 private:
  static constexpr size_t kCacheLineBytes = 64;
  static constexpr size_t kPortionLineCount = 16;

  struct Cursor {
    std::span<const WorkingSet::Range> ranges;
    uintptr_t address;
    uintptr_t end_address;
  };

  static void load_lines(size_t line_count) {
    Cursor next = cursor;
    for (; line_count > 0; --line_count, next.address += kCacheLineBytes) {
      if (next.address >= next.end_address) {
        if (next.ranges.empty()) break;
        const WorkingSet::Range range = next.ranges.front();
        const uintptr_t address = range.address;
        next = {next.ranges.subspan(1), address / kCacheLineBytes * kCacheLineBytes,
                address + range.size};
      }
      // Into the second-level cache, so that it does not displace the current timer's memory.
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      __builtin_prefetch(reinterpret_cast<const void*>(next.address), 0, 2);
    }
    cursor = next;
  }

  static inline thread_local Cursor cursor{};
};

}  // namespace cuckoo::load
