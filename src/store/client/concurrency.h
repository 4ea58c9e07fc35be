#pragma once

#include <functional>

#include "base/future.h"

namespace cuckoo::store {

/// Runs `task(index)` for each index below `task_count`, at most `concurrency` at once. Starts no
/// task after one has failed, and returns the first failure once the running ones have ended.
Future<Status> run_concurrently(size_t task_count, size_t concurrency,
                                std::function<Future<Status>(size_t)> task);

}  // namespace cuckoo::store
