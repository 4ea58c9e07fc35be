#pragma once

#include "store/client/take_catalog.h"

namespace cuckoo::archive {

/// A take's progress on the stores holds only for the bucket in which it was made. So once for each
/// bucket, every take with progress is compared with it. etcd records the groups that are done.
class BucketComparison {
 public:
  /// Gives the bucket what it lacks of a take. Resolves with false if that is to be repeated.
  using TakeCopier = std::function<Future<Result<bool>>(TakeId take_id)>;

  BucketComparison(store::TakeCatalog& catalog, TakeCopier copy_take)
      : catalog_(catalog), copy_take_(std::move(copy_take)) {}

  /// Continues the comparison of `groups` with the bucket that has `bucket_name`. Sends no request
  /// once they are done. Calls must not overlap.
  Future<Status> compare_groups(std::string bucket_name, std::vector<uint32_t> groups);

 private:
  /// Exchanges `compared_groups_` with etcd.
  Future<Status> synchronize_progress();
  /// Adds each of `groups` to `pending_takes_` if two of its replicas list its takes.
  Future<> list_takes(std::vector<uint32_t> groups);
  Future<Status> copy_pending_takes(uint32_t group_index);

  store::TakeCatalog& catalog_;
  const TakeCopier copy_take_;
  std::string bucket_name_;
  store::GroupSet compared_groups_;
  /// Those of `compared_groups_` that etcd has had.
  store::GroupSet saved_groups_;
  std::map<uint32_t, std::set<TakeId>> pending_takes_;
};

}  // namespace cuckoo::archive
