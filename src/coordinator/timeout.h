#pragma once

#include "base/scheduler.h"

namespace cuckoo::coordinator {

/// Resolves like `future`, or with `timeout_error` after `timeout`. The operation is not cancelled.
template <typename T>
Future<Result<T>> limit_duration(Scheduler& scheduler, Future<Result<T>> future, Duration timeout,
                                 const Error& timeout_error) {
  const Promise<Result<T>> promise;
  scheduler.schedule_after(timeout, [promise, timeout_error] { promise.resolve(timeout_error); });
  future.then([promise](Result<T> result) { promise.resolve(std::move(result)); });
  return promise.get_future();
}

}  // namespace cuckoo::coordinator
