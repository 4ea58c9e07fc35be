#pragma once

#include "coordinator/semaphore.h"

namespace cuckoo::coordinator {

/// Bounds the commands and joins in flight, so that an overload queues here and not in etcd, where
/// it would delay lease renewals and turn writes into timeouts. The queue absorbs a burst or an
/// etcd election. Once it has stood for longer, requests time out before clients hedge them.
class RequestLimiter {
 public:
  static constexpr size_t kMaxConcurrentRequests = 256;
  static constexpr size_t kMaxQueuedRequests = 8192;
  static constexpr Duration kBurstQueueTimeout = 2500ms;
  static constexpr Duration kOverloadQueueTimeout = 100ms;

  explicit RequestLimiter(Scheduler& scheduler)
      : scheduler_(scheduler), permits_(scheduler, kMaxConcurrentRequests) {}

  /// After success the caller must call finish_request().
  Future<Status> start_request() {
    if (permits_.get_waiter_count() == 0) queue_start_time_ = scheduler_.now();
    bool has_permit = false;
    if (permits_.get_waiter_count() < kMaxQueuedRequests) {
      has_permit = co_await permits_.acquire_permit(is_overloaded() ? kOverloadQueueTimeout
                                                                    : kBurstQueueTimeout);
    }
    if (has_permit) co_return Status();
    co_return Error{ErrorCode::kRateLimited, "too many commands and joins are waiting for etcd"};
  }

  void finish_request() { permits_.release_permit(); }

  [[nodiscard]] bool is_overloaded() const {
    return permits_.get_waiter_count() != 0 &&
           scheduler_.now() - queue_start_time_ >= kBurstQueueTimeout;
  }

 private:
  Scheduler& scheduler_;
  Semaphore permits_;
  Time queue_start_time_;
};

}  // namespace cuckoo::coordinator
