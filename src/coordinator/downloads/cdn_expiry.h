#pragma once

#include "cluster/environment.h"
#include "protocol/crypto.h"

namespace cuckoo::coordinator {

/// Tells whether a CDN can still serve an erased user's audio. Two keys in etcd, under a keyed hash
/// of the user id, let any coordinator answer a repeated erasure without a wall clock: one expires
/// with the CDN's copies, and the other shows that no erasure has been interrupted since. If that
/// one is missing, as after a loss of etcd or a rotation of the secret, the wait starts again.
class CdnExpiry {
 public:
  /// With a `max_age` of 0, nothing is cached and etcd is not used.
  CdnExpiry(Environment environment, const protocol::Key& secret, Duration max_age)
      : environment_(environment), secret_(secret), max_age_(max_age) {}

  /// Call it before the erasure changes a take. Returns true if an earlier one has started the
  /// wait.
  Future<Result<bool>> begin_erasure(std::string user_id);
  /// Returns true while the CDN can have the user's audio.
  Future<Result<bool>> finish_erasure(std::string user_id, bool restarts_wait);

  [[nodiscard]] Duration get_max_age() const { return max_age_; }

 private:
  [[nodiscard]] std::string make_key_prefix(const std::string& user_id) const;

  Environment environment_;
  protocol::Key secret_;
  Duration max_age_;
  /// All users' keys of one day share this lease.
  cluster::LeaseId lease_id_ = 0;
  Time lease_renewal_time_ = Time::min();
};

}  // namespace cuckoo::coordinator
