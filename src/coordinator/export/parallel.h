#pragma once

#include <functional>

#include "base/result.h"

namespace cuckoo::exporting {

/// Calls `run_task` with each index below `task_count`, on up to `thread_count` threads including
/// the caller's; concurrent calls share that number. Starts no more tasks after one fails, and
/// returns its error.
Status run_in_parallel(size_t task_count, unsigned thread_count,
                       const std::function<Status(size_t)>& run_task);

}  // namespace cuckoo::exporting
