#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>

#include "cluster/call_window.h"
#include "cluster/key_value_store.h"

namespace cuckoo::cluster {

/// Returns for how long an etcd member may be silent before a node suspects it. In a large cluster
/// a false alarm makes hundreds of nodes list their keys again, which causes the next one.
inline Duration get_slow_call_threshold(size_t node_count) {
  return std::clamp<Duration>(2ms * node_count, 150ms, 600ms);
}

/// Sends requests to one etcd member at a time. It leaves that member only for one that is measured
/// to be better, and gives up a request before its deadline only on evidence that it is lost. So a
/// delay that all members share changes nothing (journal/etcd-path.md). Must live as long as the
/// event loop runs.
class MemberSelector {
 public:
  /// A call waits for a permit of its window only while it has this much of its timeout left.
  static constexpr Duration kMinAttemptTimeout = KeyValueStore::kTimeout / 2;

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
    CallClass& call_class = idempotency == Idempotency::kIdempotent ? reads_ : writes_;
    // A call that started with little of its timeout left would fail, and shrink the window
    // further.
    const bool has_permit = co_await call_class.window.acquire_permit(
        std::max<Duration>(timeout - kMinAttemptTimeout, 0s));
    if (!has_permit)
      co_return Error{ErrorCode::kUnavailable, "etcd is unavailable: earlier calls are unanswered"};
    Future<Result<T>> completion = call_until(deadline, std::move(send_request), call_class);
    Result<T> reply = co_await completion;
    call_class.window.release_permit();
    co_return reply;
  }

  /// For lease renewals, whose rate is bounded and which must not queue behind other calls.
  template <typename T>
  Future<Result<T>> call_without_window(Sender<T> send_request,
                                        Duration timeout = KeyValueStore::kTimeout) {
    return call_until(scheduler_.now() + timeout, std::move(send_request), renewals_);
  }

  /// Fails `watch`, which runs on the current member, when the member changes.
  Future<Status> make_abortable(Future<Status> watch);

  /// Call with the Raft term of each response, before that response resolves its call.
  void record_term(size_t member_index, uint64_t term);

  [[nodiscard]] size_t get_member_index() const { return member_index_; }

  [[nodiscard]] bool is_write_window_full() const { return writes_.window.is_full(); }

  /// Moves to the member at `index`, or returns false while members are being probed. Calls finish
  /// on the previous member, and watches end.
  bool select_member(size_t index);

  /// `count_nodes` returns the number of nodes that share etcd. The default is 1.
  void set_node_counter(std::function<size_t()> count_nodes) {
    count_nodes_ = std::move(count_nodes);
  }
  [[nodiscard]] size_t get_node_count() const { return count_nodes_(); }

 private:
  /// Reads, writes and renewals take different paths through etcd, so each has its own statistics.
  struct CallClass {
    CallWindow window;
    /// Of the last two answers.
    std::array<Duration, 2> latencies{};
    /// Of the last attempt, answered or not.
    Duration attempt_duration{};
    Time last_answer_time = Time::min();

    [[nodiscard]] Duration get_typical_latency() const { return std::ranges::min(latencies); }
  };

  struct Operation {
    /// Null for a watch.
    CallClass* call_class = nullptr;
    Time start_time;
    std::function<void()> abort;
  };

  /// A comparison of the members, with at most one unanswered probe for each.
  struct Search {
    Time start_time;
    uint64_t start_term = 0;
    /// Of the current member's unanswered probe.
    std::optional<Time> own_probe_time;
    /// Another member that has answered its last probe.
    std::optional<size_t> working_index;
    /// Another member that was much faster, while the current one answered calls.
    std::optional<size_t> faster_index;
  };

  static bool is_unanswered(const auto& reply) {
    return reply.has_error(ErrorCode::kUnknownOutcome) || reply.has_error(ErrorCode::kUnavailable);
  }

  template <typename T>
  Future<Result<T>> call_until(Time deadline, Sender<T> send_request, CallClass& call_class) {
    constexpr Duration kRetryDelay = 50ms;
    while (true) {
      const CallWindow::Attempt attempt = call_class.window.start_attempt();
      Result<T> reply = co_await track_operation(
          send_request(member_index_, deadline - attempt.start_time), &call_class);
      call_class.window.finish_attempt(attempt, !is_unanswered(reply), is_queue_shared());
      if (!is_unanswered(reply)) co_return reply;
      if (reply.has_error(ErrorCode::kUnknownOutcome) && &call_class == &writes_) co_return reply;
      if (scheduler_.now() + 2 * kRetryDelay > deadline) {
        co_return Error{ErrorCode::kUnavailable, "etcd is unavailable: " + reply.error().message};
      }
      co_await scheduler_.sleep_for(kRetryDelay);
    }
  }

  template <typename T>
  Future<Result<T>> track_operation(Future<Result<T>> reply, CallClass* call_class) {
    const Promise<Result<T>> promise;
    const uint64_t operation_id = add_operation(call_class, [promise] {
      promise.resolve(Error{ErrorCode::kUnknownOutcome, "the etcd member is unresponsive"});
    });
    reply.then([this, promise, operation_id](Result<T> result) {
      finish_operation(operation_id, !is_unanswered(result));
      promise.resolve(std::move(result));
    });
    return promise.get_future();
  }

  /// After this long without an answer of its class, a call starts a search.
  [[nodiscard]] Duration get_threshold(const CallClass& call_class) const;
  /// After this long, a call that a quick request overtakes is lost.
  static Duration get_loss_timeout(const CallClass& call_class);
  /// True if even renewals, which wait for no disk, are slow.
  [[nodiscard]] bool is_queue_shared() const;

  uint64_t add_operation(CallClass* call_class, std::function<void()> abort);
  void finish_operation(uint64_t operation_id, bool is_answered);
  Detached monitor_operation(uint64_t operation_id);
  void abort_operations(const std::function<bool(const Operation&)>& is_lost);
  void abort_overtaken_calls(Time answered_start_time);

  void start_search();
  [[nodiscard]] Duration get_probe_interval(const Search& search) const;
  Detached probe_own_member(std::shared_ptr<Search> search);
  Detached probe_other_member(std::shared_ptr<Search> search, size_t index);
  void finish_search(size_t selected_index);

  Scheduler& scheduler_;
  CallClass reads_{CallWindow(scheduler_)};
  CallClass writes_{CallWindow(scheduler_)};
  CallClass renewals_{CallWindow(scheduler_)};
  const size_t member_count_;
  size_t member_index_;
  const Sender<Unit> send_probe_;
  std::function<size_t()> count_nodes_ = [] { return 1; };
  /// Null unless the members are being probed.
  std::shared_ptr<Search> search_;
  /// From then on, calls that are answered but slow start a search.
  Time next_comparison_time_ = Time::min();
  /// The consecutive searches that found a faster member.
  int lost_comparison_count_ = 0;
  /// Those that wait for the current member, by id and thus by start time.
  std::map<uint64_t, Operation> operations_;
  uint64_t operation_count_ = 0;
  /// The last known Raft term, or 0.
  uint64_t term_ = 0;
};

}  // namespace cuckoo::cluster
