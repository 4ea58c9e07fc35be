#include "export/parallel.h"

#include <atomic>

#include "runtime/parallel.h"

namespace cuckoo::exporting {

Status run_in_parallel(size_t task_count, unsigned thread_count,
                       const std::function<Status(size_t)>& run_task) {
  std::atomic<bool> has_failed = false;
  Status first_failure;
  runtime::run_in_parallel(task_count, thread_count, [&](size_t index, size_t /*thread_index*/) {
    if (has_failed) return;
    Status status = run_task(index);
    if (!status && !has_failed.exchange(true)) first_failure = std::move(status);
  });
  return first_failure;
}

}  // namespace cuckoo::exporting
