#include "export/parallel.h"

#include <atomic>
#include <thread>
#include <vector>

namespace cuckoo::exporting {

Status run_in_parallel(size_t task_count, unsigned thread_count,
                       const std::function<Status(size_t)>& run_task) {
  std::atomic<size_t> next_index = 0;
  std::atomic<bool> has_failed = false;
  Status first_failure;
  const auto run_tasks = [&] {
    for (size_t index = next_index++; index < task_count && !has_failed; index = next_index++) {
      Status status = run_task(index);
      if (!status && !has_failed.exchange(true)) first_failure = std::move(status);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min<size_t>(thread_count, task_count)) {
    threads.emplace_back(run_tasks);
  }
  run_tasks();
  threads.clear();
  return first_failure;
}

}  // namespace cuckoo::exporting
