#include "cluster/shared_lease.h"

namespace cuckoo::cluster {

Future<Result<LeaseId>> SharedLease::get_lease() {
  const Time now = environment_.scheduler.now();
  const Duration age = grant_time_ ? now - *grant_time_ : kMaxLeaseAge;
  if (age >= kRotationInterval && !std::exchange(is_granting_, true)) {
    environment_.key_value_store.grant_lease(kTimeToLive)
        .then([this, now](const Result<LeaseId>& lease_id) {
          is_granting_ = false;
          if (lease_id) {
            lease_id_ = *lease_id;
            grant_time_ = now;
          }
          for (const auto& waiter : std::exchange(waiters_, {})) waiter.resolve(lease_id);
        });
  }
  if (age < kMaxLeaseAge) return make_ready_future<Result<LeaseId>>(lease_id_);
  return waiters_.emplace_back().get_future();
}

}  // namespace cuckoo::cluster
