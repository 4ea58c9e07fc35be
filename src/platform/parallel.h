#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <system_error>
#include <thread>
#include <vector>

namespace cuckoo::platform {

/// The result is not joinable if the system refuses the thread, as at a cgroup's pids.max.
inline std::jthread try_start_thread(std::function<void()> function) {
  try {
    return std::jthread(std::move(function));
  } catch (const std::system_error&) {
    return {};
  }
}

/// Calls `process(item_index, thread_index)` once per item, on up to `thread_count` threads. The
/// caller is thread 0.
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
    threads.push_back(try_start_thread([&, index] { process_items(index); }));
  }
  process_items(0);
}

}  // namespace cuckoo::platform
