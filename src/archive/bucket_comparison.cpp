#include "archive/bucket_comparison.h"

#include "archive/archive.pb.h"
#include "store/client/concurrency.h"

namespace cuckoo::archive {
namespace {

/// pb::BucketComparison.
const std::string kComparisonKey = cluster::kKeyPrefix + "archive_comparison";
/// Bounds the take ids in memory.
constexpr size_t kGroupsPerListing = 32;
/// Leaves most of the archiver's requests to new takes.
constexpr size_t kComparisonConcurrency = 32;
constexpr Duration kRepetitionInterval = 24h;
/// Per call of repeat_comparison(), which the archiver makes at most once a second.
constexpr size_t kMaxRepeatedTakeCount = 20;

}  // namespace

Future<Status> BucketComparison::synchronize_progress() {
  cluster::KeyValueStore& etcd = catalog_.get_environment().key_value_store;
  const Result<cluster::KeyValue> entry = co_await etcd.get(kComparisonKey);
  if (!entry) co_return entry.error();
  pb::BucketComparison progress;
  if (!progress.ParseFromString(entry->value)) progress.Clear();
  const bool has_same_name = progress.bucket_name() == bucket_name_;
  const store::GroupSet stored_groups =
      has_same_name ? store::to_group_set(progress.compared_groups()) : store::GroupSet();
  compared_groups_ |= stored_groups;
  if (!has_same_name || compared_groups_ != stored_groups) {
    progress.set_bucket_name(bucket_name_);
    *progress.mutable_compared_groups() = store::to_group_indexes(compared_groups_);
    cluster::Transaction update{.conditions = {{kComparisonKey, entry->revision}}};
    update.puts.push_back({kComparisonKey, progress.SerializeAsString()});
    const Result<cluster::Revision> revision = co_await etcd.commit(std::move(update));
    // The next call repeats it.
    if (revision.has_error(ErrorCode::kConflict)) co_return Status();
    if (!revision) co_return revision.error();
  }
  saved_groups_ = compared_groups_;
  co_return Status();
}

Future<BucketComparison::TakesByGroup> BucketComparison::list_takes(std::vector<uint32_t> groups) {
  const store::MapPointer map = catalog_.get_map();
  std::map<std::string, pb::ListArchiveQueueRequest> requests;
  for (const uint32_t group_index : groups) {
    for (const store::StoreIndex index : store::get_replicas(map->groups(group_index)))
      requests[map->stores(index).address()].add_groups(group_index);
  }
  TakesByGroup takes;
  std::map<uint32_t, size_t> answer_counts;
  const auto list_store = [&](std::string address,
                              pb::ListArchiveQueueRequest request) -> Future<> {
    request.set_queue(pb::ARCHIVE_QUEUE_RECORDED);
    do {
      const auto page =
          co_await catalog_.get_environment().transport.call<pb::ListArchiveQueueResponse>(
              address, request, store::kStoreCallTimeout);
      if (!page) co_return Unit();
      for (const pb::TakeKey& key : page->takes())
        takes[store::get_group_index(key.room_id())].insert(store::to_take_id(key));
      request.set_start_after(page->last_key());
    } while (!request.start_after().empty());
    for (const uint32_t group_index : request.groups()) ++answer_counts[group_index];
    co_return Unit();
  };
  std::vector<Future<>> listings;
  listings.reserve(requests.size());
  for (const auto& [address, request] : requests) listings.push_back(list_store(address, request));
  for (Future<>& listing : listings) co_await listing;
  TakesByGroup quorum_takes;
  for (const auto& [group_index, answer_count] : answer_counts) {
    if (answer_count >= store::kWriteQuorum)
      quorum_takes[group_index] = std::move(takes[group_index]);
  }
  co_return quorum_takes;
}

Future<Status> BucketComparison::copy_pending_takes(uint32_t group_index) {
  std::set<TakeId>& pending_ids = pending_takes_.at(group_index);
  const std::vector<TakeId> take_ids(pending_ids.begin(), pending_ids.end());
  const auto copy_entry = [&](size_t index) -> Future<Status> {
    const Result<bool> is_copied = co_await copy_take_(take_ids[index]);
    if (!is_copied) co_return is_copied.error();
    if (*is_copied) pending_ids.erase(take_ids[index]);
    co_return Status();
  };
  const Status status =
      co_await store::run_concurrently(take_ids.size(), kComparisonConcurrency, copy_entry);
  if (!pending_ids.empty()) co_return status;
  pending_takes_.erase(group_index);
  compared_groups_.set(group_index);
  repetition_times_[group_index] =
      catalog_.get_environment().scheduler.get_wall_time() + kRepetitionInterval;
  co_return status;
}

Future<Status> BucketComparison::compare_groups(std::string bucket_name,
                                                std::vector<uint32_t> groups) {
  if (std::exchange(bucket_name_, bucket_name) != bucket_name) {
    compared_groups_ = saved_groups_ = {};
    pending_takes_.clear();
  }
  while (true) {
    std::erase_if(groups, [&](uint32_t group_index) { return compared_groups_[group_index]; });
    if (groups.empty() && saved_groups_ == compared_groups_) co_return Status();
    Status status = co_await synchronize_progress();
    std::erase_if(groups, [&](uint32_t group_index) { return compared_groups_[group_index]; });
    std::erase_if(pending_takes_, [&](const auto& entry) { return compared_groups_[entry.first]; });
    if (!status || groups.empty()) co_return status;
    const auto batch_end = groups.begin() + std::min(groups.size(), kGroupsPerListing);
    const std::vector<uint32_t> batch(groups.begin(), batch_end);
    groups.erase(groups.begin(), batch_end);
    std::vector<uint32_t> unlisted_groups = batch;
    std::erase_if(unlisted_groups, [&](uint32_t index) { return pending_takes_.contains(index); });
    TakesByGroup listed_takes = co_await list_takes(std::move(unlisted_groups));
    pending_takes_.merge(listed_takes);
    for (const uint32_t group_index : batch) {
      if (pending_takes_.contains(group_index)) status = co_await copy_pending_takes(group_index);
      if (!status) co_return status;
    }
  }
}

Future<Status> BucketComparison::repeat_comparison(std::vector<uint32_t> groups) {
  const Environment environment = catalog_.get_environment();
  const WallTime now = environment.scheduler.get_wall_time();
  std::erase_if(groups, [&](uint32_t index) {
    return !compared_groups_[index] || now < repetition_times_[index];
  });
  // The first group is random, so that frequent restarts leave none out.
  if (!groups.empty())
    std::ranges::rotate(groups, groups.begin() + environment.random() % groups.size());
  std::ranges::stable_sort(groups, {}, [&](uint32_t index) { return repetition_times_[index]; });
  while (!groups.empty() && unvisited_takes_.size() < kMaxRepeatedTakeCount) {
    const auto batch_end = groups.begin() + std::min(groups.size(), kGroupsPerListing);
    const std::vector<uint32_t> batch(groups.begin(), batch_end);
    groups.erase(groups.begin(), batch_end);
    TakesByGroup listed_takes = co_await list_takes(batch);
    for (auto& [group_index, take_ids] : listed_takes) {
      unvisited_takes_.merge(take_ids);
      repetition_times_[group_index] = now + kRepetitionInterval;
    }
  }
  if (unvisited_takes_.empty()) unvisited_takes_.swap(failed_takes_);
  std::vector<TakeId> take_ids;
  while (!unvisited_takes_.empty() && take_ids.size() < kMaxRepeatedTakeCount)
    take_ids.push_back(unvisited_takes_.extract(unvisited_takes_.begin()).value());
  failed_takes_.insert(take_ids.begin(), take_ids.end());
  const auto copy_entry = [&](size_t index) -> Future<Status> {
    const Result<bool> is_copied = co_await copy_take_(take_ids[index]);
    if (!is_copied) co_return is_copied.error();
    if (*is_copied) failed_takes_.erase(take_ids[index]);
    co_return Status();
  };
  co_return co_await store::run_concurrently(take_ids.size(), kComparisonConcurrency, copy_entry);
}

}  // namespace cuckoo::archive
