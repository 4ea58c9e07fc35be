#pragma once

#include "cluster/environment.h"
#include "objects/object_store.h"
#include "store/client/take_catalog.h"

namespace cuckoo::archive {

/// Checks that the bucket is the cluster's one archive, and that its settings are safe.
class ArchiveGuard {
 public:
  ArchiveGuard(Environment environment, store::TakeCatalog& catalog, objects::ObjectStore& bucket)
      : environment_(environment), catalog_(catalog), bucket_(bucket) {}

  /// Makes the bucket the archive if the cluster has none. Needs etcd.
  Future<Status> check_bucket();
  /// Succeeds at once if check_bucket() has succeeded within the last minute.
  Future<Status> check_bucket_if_due();
  /// Fails unless the bucket is the cluster's archive. Succeeds at once if a check has found that.
  Future<Status> confirm_identity();
  [[nodiscard]] bool is_usable() const { return is_usable_; }

 private:
  Future<Status> check_identity();
  /// Fails if takes have moved, because their archive is then another bucket.
  Future<Status> check_no_take_has_moved();

  Environment environment_;
  store::TakeCatalog& catalog_;
  objects::ObjectStore& bucket_;
  bool is_identity_confirmed_ = false;
  bool is_usable_ = false;
  Time next_check_time_ = Time::min();
};

/// Returns the id in the bucket's identity document `text`.
Result<std::string> parse_archive_id(std::string_view text);

}  // namespace cuckoo::archive
