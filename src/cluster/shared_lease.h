#pragma once

#include "cluster/environment.h"

namespace cuckoo::cluster {

/// Provides leases for keys that expire by themselves. The keys of a few seconds share one lease.
/// Must live as long as the event loop runs.
class SharedLease {
 public:
  /// A key lives for at least this long after get_lease() has returned its lease.
  static constexpr Duration kKeyRetention = 10min;
  /// A lease stays in use up to this age while its successor is granted, so that no caller waits.
  static constexpr Duration kMaxLeaseAge = 30s;
  /// Short, because etcd deletes all keys of an expired lease in one blocking step.
  static constexpr Duration kRotationInterval = 5s;
  static constexpr Duration kTimeToLive = kKeyRetention + kMaxLeaseAge + kRotationInterval;

  explicit SharedLease(Environment environment) : environment_(environment) {}

  Future<Result<LeaseId>> get_lease();
  /// Call when etcd does not know `lease_id`, as after its replacement.
  void invalidate_lease(LeaseId lease_id) {
    if (lease_id == lease_id_) grant_time_.reset();
  }

 private:
  Environment environment_;
  LeaseId lease_id_ = 0;
  std::optional<Time> grant_time_;
  std::vector<Promise<Result<LeaseId>>> waiters_;
  bool is_granting_ = false;
};

}  // namespace cuckoo::cluster
