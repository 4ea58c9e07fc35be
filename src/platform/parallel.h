#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <thread>
#include <vector>

namespace cuckoo::platform {

/// Calls `process(item_index, thread_index)` once per item. The caller is thread 0.
inline void run_in_parallel(size_t item_count, size_t thread_count,
                            const std::function<void(size_t, size_t)>& process) {
  std::atomic<size_t> next_index = 0;
  const auto process_items = [&](size_t thread_index) {
    for (size_t index = next_index++; index < item_count; index = next_index++) {
      process(index, thread_index);
    }
  };
  std::vector<std::jthread> threads;
  for (size_t index = 1; index < std::min(thread_count, item_count); ++index) {
    threads.emplace_back(process_items, index);
  }
  process_items(0);
}

}  // namespace cuckoo::platform
