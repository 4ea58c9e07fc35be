#pragma once

#include "cluster/request_limiter.h"

namespace cuckoo::mixer {

/// Bounds the commands and joins that a mixer has in progress, once most of them are slow. Without
/// a bound, an overload makes every request outlast its caller's timeout. The coordinators cannot
/// set it: each sees too few requests, and one slow mixer would use up their permits
/// (journal/retry-budgets.md). Must live as long as the event loop runs.
class RequestWindow {
 public:
  /// `count_rooms` returns the number of rooms of which this mixer is the primary.
  RequestWindow(Scheduler& scheduler, std::function<size_t()> count_rooms)
      : scheduler_(scheduler), count_rooms_(std::move(count_rooms)) {}

  /// Calls `start_request` once the window has space for `request`, or fails with kRateLimited.
  template <typename Response>
  Future<Result<Response>> run_request(const auto& request,
                                       std::function<Future<Result<Response>>()> start_request) {
    if (is_exempt(request)) return start_request();
    return run_with_permit(cluster::get_request_class(request), std::move(start_request));
  }

  /// True while requests queue, so that a new room's would only lengthen the queue.
  [[nodiscard]] bool has_backlog() const { return limiter_.has_backlog(); }

 private:
  static constexpr size_t kMaxSize = 4096;

  static bool is_exempt(const pb::RoomCommandRequest& request);
  static bool is_exempt(const pb::RoomJoinRequest& /*request*/) { return false; }

  template <typename Response>
  Future<Result<Response>> run_with_permit(
      cluster::WorkClass work_class, std::function<Future<Result<Response>>()> start_request) {
    const Status status = co_await limiter_.start_request(work_class);
    if (!status) co_return status.error();
    const Promise<bool> is_successful;
    hold_permit(is_successful);
    Result<Response> response = co_await start_request();
    is_successful.resolve(static_cast<bool>(response));
    co_return std::move(response);
  }

  /// Releases the caller's permit once `is_successful` resolves, or after a timeout.
  void hold_permit(const Promise<bool>& is_successful);
  void resize_window(Time start_time, bool is_successful);

  Scheduler& scheduler_;
  const std::function<size_t()> count_rooms_;
  double size_ = kMaxSize;
  size_t running_count_ = 0;
  /// A moving average over the requests that were slow or succeeded.
  double slow_share_ = 0;
  Time shrink_time_ = Time::min();
  cluster::RequestLimiter limiter_{scheduler_, kMaxSize};
};

}  // namespace cuckoo::mixer
