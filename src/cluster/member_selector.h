#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "base/scheduler.h"
#include "base/semaphore.h"
#include "cluster/key_value_store.h"

namespace cuckoo::cluster {

/// Returns for how long an etcd member may be silent before a node suspects it. In a large cluster
/// a false alarm makes hundreds of nodes list their keys again, which causes the next one.
inline Duration get_slow_call_threshold(size_t node_count) {
  return std::clamp<Duration>(2ms * node_count, 150ms, 600ms);
}

/// Sends requests to one etcd member at a time. When a call fails or is slow, it probes the members
/// and moves to one that can reach a quorum. Must live as long as the event loop runs.
class MemberSelector {
 public:
  /// Whether a request may be sent again when its outcome is unknown.
  enum class Idempotency { kIdempotent, kAtMostOnce };
  template <typename T>
  using Sender = std::function<Future<Result<T>>(size_t member_index, Duration timeout)>;

  /// `send_probe` makes a linearizable read, which succeeds only in contact with a quorum.
  MemberSelector(Scheduler& scheduler, size_t member_count, size_t first_member_index,
                 Sender<Unit> send_probe);

  /// Resolves within `timeout`. Fails with kUnknownOutcome only for kAtMostOnce.
  template <typename T>
  Future<Result<T>> call(Sender<T> send_request, Idempotency idempotency,
                         Duration timeout = KeyValueStore::kTimeout) {
    const Time deadline = scheduler_.now() + timeout;
    Semaphore& window = windows_[static_cast<size_t>(idempotency)];
    // A call that started with little of its timeout left would fail, and shrink the window
    // further.
    const bool has_permit = co_await window.acquire_permit(KeyValueStore::kTimeout / 2);
    if (!has_permit)
      co_return Error{ErrorCode::kUnavailable, "etcd is unavailable: earlier calls are unanswered"};
    Future<Result<T>> completion = call_until(deadline, std::move(send_request), idempotency);
    Result<T> reply = co_await completion;
    window.release_permit();
    co_return reply;
  }

  /// Bypasses the window, for calls whose rate is bounded and that must not queue: lease renewals.
  template <typename T>
  Future<Result<T>> call_until(Time deadline, Sender<T> send_request, Idempotency idempotency) {
    constexpr Duration kRetryDelay = 50ms;
    while (true) {
      monitor_next_operation();
      const Time start = scheduler_.now();
      Duration& attempt_timeout = attempt_timeouts_[static_cast<size_t>(idempotency)];
      Result<T> reply = co_await make_abortable(send_request(
          member_index_, std::min(attempt_timeout + 2 * queue_delay_, deadline - start)));
      attempt_timeout = std::max(kMinAttemptTimeout, 3 * (scheduler_.now() - start));

      const bool is_unknown = reply.has_error(ErrorCode::kUnknownOutcome);
      const bool is_answered = !is_unknown && !reply.has_error(ErrorCode::kUnavailable);
      if (is_answered) record_answer(start);
      resize_windows(is_answered);
      if (is_answered) co_return reply;
      if (is_unknown && idempotency == Idempotency::kAtMostOnce) co_return reply;
      if (scheduler_.now() + 2 * kRetryDelay > deadline) {
        co_return Error{ErrorCode::kUnavailable, "etcd is unavailable: " + reply.error().message};
      }
      co_await scheduler_.sleep_for(kRetryDelay);
    }
  }

  /// Fails `operation`, which waits for the current member, once that member is found to have lost
  /// it. An operation that `outlasts_elections`, such as a watch, fails only if the member changes.
  template <typename T>
  Future<Result<T>> make_abortable(Future<Result<T>> operation, bool outlasts_elections = false) {
    const Promise<Result<T>> promise;
    const uint64_t operation_id = ++operation_count_;
    abort_functions_[operation_id] = [promise] {
      promise.resolve(Error{ErrorCode::kUnknownOutcome, "the etcd member is unresponsive"});
    };
    if (outlasts_elections) lasting_operation_ids_.insert(operation_id);
    operation.then([this, promise, operation_id](Result<T> result) {
      const bool has_failed =
          result.has_error(ErrorCode::kUnknownOutcome) || result.has_error(ErrorCode::kUnavailable);
      lasting_operation_ids_.erase(operation_id);
      if (abort_functions_.erase(operation_id) != 0) {
        if (has_failed) {
          probe_members();
        } else {
          last_answer_time_ = scheduler_.now();
        }
      }
      promise.resolve(std::move(result));
    });
    return promise.get_future();
  }

  [[nodiscard]] size_t get_member_index() const { return member_index_; }

  /// Moves to the member at `index`, or returns false while members are being probed. Calls finish
  /// on the previous member, and watches end.
  bool select_member(size_t index);

  /// `count_nodes` returns the number of nodes that share etcd. The default is 1.
  void set_node_counter(std::function<size_t()> count_nodes) {
    count_nodes_ = std::move(count_nodes);
  }
  [[nodiscard]] size_t get_node_count() const { return count_nodes_(); }

 private:
  static constexpr size_t kMinWindowSize = 4;
  static constexpr size_t kMaxWindowSize = 1024;
  /// Above the 650 ms commits with which commands must still apply in time.
  static constexpr Duration kMinAttemptTimeout = 700ms;

  struct Probe {
    /// Operations that began before a failed probe of their member are lost or in TCP backoff.
    uint64_t last_lost_operation_id = 0;
    bool has_started = false;
  };

  [[nodiscard]] Duration get_threshold() const {
    return get_slow_call_threshold(count_nodes_()) + 2 * queue_delay_;
  }
  /// A request that was sent at `start_time` has just been answered.
  void record_answer(Time start_time);
  void resize_windows(bool is_answered);
  void monitor_next_operation();
  Detached probe_members();
  Detached probe_member(size_t index);
  void finish_probe(size_t healthy_index);
  Detached abort_lost_operations();
  void abort_operations(uint64_t last_lost_operation_id);

  Scheduler& scheduler_;
  /// By Idempotency, so that slow writes cannot take the slots of reads.
  /// Congestion control. Each unanswered attempt halves the number of concurrent calls, and each
  /// answer raises it by one. Otherwise every room retries during an election, and that load keeps
  /// etcd from recovering (journal/peak.md).
  std::array<Semaphore, 2> windows_{{{scheduler_, kMaxWindowSize}, {scheduler_, kMaxWindowSize}}};
  const size_t member_count_;
  size_t member_index_;
  const Sender<Unit> send_probe_;
  std::function<size_t()> count_nodes_ = [] { return 1; };
  /// Null unless the members are being probed.
  std::shared_ptr<Probe> probe_;
  /// Each function fails one operation that waits for the current member.
  std::map<uint64_t, std::function<void()>> abort_functions_;
  std::set<uint64_t> lasting_operation_ids_;
  uint64_t operation_count_ = 0;
  Time last_answer_time_ = Time::min();
  /// The last answer's latency while no request at all is answered quickly, and otherwise 0. Every
  /// request then waits in etcd's queue, and probes and retries would only lengthen that.
  Duration queue_delay_{};
  Time last_quick_answer_time_ = scheduler_.now();
  /// By Idempotency. etcd silently drops a request when its leader changes, so the timeout is short
  /// unless requests have lately been slow.
  std::array<Duration, 2> attempt_timeouts_{kMinAttemptTimeout, kMinAttemptTimeout};
};

}  // namespace cuckoo::cluster
