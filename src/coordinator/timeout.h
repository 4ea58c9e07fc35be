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

/// Resolves when `future` is ready, or after `timeout`. `future` can be awaited afterwards.
template <typename T>
Future<> wait_until_ready(Scheduler& scheduler, Future<T>& future, Duration timeout) {
  const Promise<T> result;
  const Promise<> end;
  scheduler.schedule_after(timeout, [end] { end.resolve({}); });
  std::exchange(future, result.get_future()).then([result, end](T value) {
    // In this order, the waiter finds the value.
    result.resolve(std::move(value));
    end.resolve({});
  });
  return end.get_future();
}

}  // namespace cuckoo::coordinator
