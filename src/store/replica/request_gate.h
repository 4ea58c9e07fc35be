#pragma once

#include <functional>
#include <vector>

#include "base/scheduler.h"

namespace cuckoo::store {

/// Holds a store's answers after a gap in its requests, during which another process may have run
/// under its id and at its address. Peers poll a reachable store several times a second.
class RequestGate {
 public:
  /// Succeeds once it has looked for another process, and lowered the store's trust if one ran.
  using Check = std::function<Future<Status>()>;

  explicit RequestGate(Scheduler& scheduler) : scheduler_(scheduler) {}

  void set_check(Check check) { check_ = std::move(check); }
  /// Call it for every request. Returns false if its answer must wait_until_open().
  bool admit_request();
  /// Resolves once the check has succeeded or, since reads must work without etcd, has timed out.
  Future<> wait_until_open();

 private:
  Detached run_check(uint64_t gap_number);
  /// Does nothing if another gap has followed.
  void release_requests(uint64_t gap_number);

  Scheduler& scheduler_;
  Check check_;
  std::optional<Time> last_request_time_;
  uint64_t gap_count_ = 0;
  /// The gate is open while this equals gap_count_.
  uint64_t checked_gap_count_ = 0;
  std::vector<Promise<>> waiters_;
};

}  // namespace cuckoo::store
