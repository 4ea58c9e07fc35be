#pragma once

#include "cluster/environment.h"
#include "objects/object_store.h"

namespace cuckoo::archive {

/// Checks that the bucket is the cluster's one archive, and that its settings are safe.
class ArchiveGuard {
 public:
  ArchiveGuard(Environment environment, objects::ObjectStore& bucket)
      : environment_(environment), bucket_(bucket) {}

  /// Makes the bucket the archive if the cluster has none. Needs etcd.
  Future<Status> check_bucket();
  /// Succeeds at once if check_bucket() has succeeded within the last minute.
  Future<Status> check_bucket_if_due();
  /// Fails if a check has found that the cluster's archive is another bucket.
  [[nodiscard]] const Status& get_identity_status() const { return identity_status_; }
  [[nodiscard]] bool is_usable() const { return is_usable_; }

 private:
  Future<Status> check_identity();

  Environment environment_;
  objects::ObjectStore& bucket_;
  Status identity_status_;
  bool is_usable_ = false;
  Time next_check_time_ = Time::min();
};

/// Returns the id in the bucket's identity document `text`.
Result<std::string> parse_archive_id(std::string_view text);

}  // namespace cuckoo::archive
