#pragma once

#include "base/semaphore.h"

namespace cuckoo::coordinator {

/// In the order in which queued requests are served.
enum class WorkClass {
  /// What a room needs during a song, and whatever has no other class.
  kSinging,
  /// Tickets, joins, and the commands between songs.
  kJoining,
  kNewRoom,
};

/// Bounds the requests in progress, and queues the others. The queue absorbs a burst or an etcd
/// election. Once it has been non-empty for longer, requests time out before clients hedge them.
class RequestLimiter {
 public:
  static constexpr size_t kMaxQueuedRequests = 8192;
  static constexpr Duration kBurstQueueTimeout = 2500ms;
  static constexpr Duration kOverloadQueueTimeout = 100ms;
  static constexpr Duration kSheddingHoldTime = 1s;
  /// Below the delay after which clients hedge.
  static constexpr Duration kBacklogAge = 200ms;

  RequestLimiter(Scheduler& scheduler, size_t max_request_count)
      : scheduler_(scheduler), permits_(scheduler, max_request_count) {}

  /// After success the caller must call finish_request().
  Future<Status> start_request(WorkClass work_class = WorkClass::kSinging) {
    if (permits_.get_waiter_count() == 0) queue_start_time_ = scheduler_.now();
    bool has_permit = false;
    const int rank = static_cast<int>(work_class);
    if (permits_.get_waiter_count() < kMaxQueuedRequests || permits_.evict_waiter_after(rank)) {
      const bool is_shedding = is_overloaded() || scheduler_.now() < shedding_end_time_;
      has_permit = co_await permits_.acquire_permit(
          is_shedding ? kOverloadQueueTimeout : kBurstQueueTimeout, rank);
      // Shedding empties the queue now and then, which is not the end of the overload.
      if (!has_permit && is_shedding) shedding_end_time_ = scheduler_.now() + kSheddingHoldTime;
    }
    if (has_permit) co_return Status();
    co_return Error{ErrorCode::kRateLimited,
                    "the control plane is overloaded: too many requests are queued"};
  }

  void finish_request() { permits_.release_permit(); }

  [[nodiscard]] bool is_overloaded() const { return has_queued_for(kBurstQueueTimeout); }
  /// True if the requests that are already admitted need all the capacity.
  [[nodiscard]] bool has_backlog() const {
    return has_queued_for(kBacklogAge) || scheduler_.now() < shedding_end_time_;
  }

 private:
  [[nodiscard]] bool has_queued_for(Duration duration) const {
    return permits_.get_waiter_count() != 0 && scheduler_.now() - queue_start_time_ >= duration;
  }

  Scheduler& scheduler_;
  Semaphore permits_;
  Time queue_start_time_;
  Time shedding_end_time_ = Time::min();
};

}  // namespace cuckoo::coordinator
