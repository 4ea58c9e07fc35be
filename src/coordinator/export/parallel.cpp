#include "coordinator/export/parallel.h"

#include <atomic>

#include "platform/parallel.h"

namespace cuckoo::exporting {

Status run_in_parallel(size_t task_count, unsigned thread_count,
                       const std::function<Status(size_t)>& run_task) {
  // Concurrent calls already occupy the cores, and more threads would only lengthen the run queues.
  static std::atomic<unsigned> active_call_count = 0;
  const unsigned shared_thread_count = std::max(1U, thread_count / ++active_call_count);
  std::atomic<bool> has_failed = false;
  Status first_failure;
  platform::run_in_parallel(task_count, shared_thread_count,
                            [&](size_t index, size_t /*thread_index*/) {
                              if (has_failed) return;
                              Status status = run_task(index);
                              if (!status && !has_failed.exchange(true))
                                first_failure = std::move(status);
                            });
  --active_call_count;
  return first_failure;
}

}  // namespace cuckoo::exporting
