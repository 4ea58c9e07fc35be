#pragma once

#include "store/client/take_catalog.h"

namespace cuckoo::archive {

/// A take's progress on the stores holds only while the bucket has what was written to it. So every
/// take with progress is compared with each new bucket at full speed, and etcd records the groups
/// that are done. After that, each process repeats the comparison at a bounded rate.
class BucketComparison {
 public:
  /// Gives the bucket what it lacks of a take. Resolves with false if that is to be repeated.
  using TakeCopier = std::function<Future<Result<bool>>(TakeId take_id)>;

  BucketComparison(store::TakeCatalog& catalog, TakeCopier copy_take)
      : catalog_(catalog), copy_take_(std::move(copy_take)) {}

  /// Continues the comparison of `groups` with the bucket that has `bucket_name`. Sends no request
  /// once they are done. Calls must not overlap.
  Future<Status> compare_groups(std::string bucket_name, std::vector<uint32_t> groups);
  /// Compares a bounded number of takes, of those `groups` that compare_groups() has finished and
  /// that this process has not compared within the last day. Calls must not overlap with any other.
  Future<Status> repeat_comparison(std::vector<uint32_t> groups);

 private:
  using TakesByGroup = std::map<uint32_t, std::set<TakeId>>;

  /// Exchanges `compared_groups_` with etcd.
  Future<Status> synchronize_progress();
  /// Omits each of `groups` whose takes fewer than two replicas list.
  Future<TakesByGroup> list_takes(std::vector<uint32_t> groups);
  Future<Status> copy_pending_takes(uint32_t group_index);

  store::TakeCatalog& catalog_;
  const TakeCopier copy_take_;
  std::string bucket_name_;
  store::GroupSet compared_groups_;
  /// Those of `compared_groups_` that etcd has had.
  store::GroupSet saved_groups_;
  TakesByGroup pending_takes_;
  /// By group index.
  std::vector<WallTime> repetition_times_ = std::vector<WallTime>(store::kGroupCount);
  /// Listed by repeat_comparison(), and not yet compared.
  std::set<TakeId> unvisited_takes_;
  /// repeat_comparison() retries them once `unvisited_takes_` is empty.
  std::set<TakeId> failed_takes_;
};

}  // namespace cuckoo::archive
