#pragma once

#include "archive/archive.h"
#include "archive/archive_guard.h"
#include "archive/archiver_shares.h"
#include "archive/bucket_comparison.h"
#include "archive/chunk_merger.h"
#include "archive/take_mover.h"
#include "cluster/coordinator_roles.h"
#include "objects/throttled_store.h"

namespace cuckoo::archive {

/// Works through the stores' queues, for this coordinator's share of the placement groups. The
/// coordinator that has group 0 also repeats purges, deletes expired takes and commits left events.
/// Correctness does not depend on agreement about the shares.
class Archiver {
 public:
  /// `client` must give the same answers wherever a take is, and is not called before this returns.
  Archiver(const cluster::NodeDirectory& directory, store::StoreClient& client,
           store::TakeCatalog& catalog, ArchiveGuard& guard, ArchiveOptions options);

  [[nodiscard]] ArchiveStatus get_status() const {
    return {!guard_.is_usable() || is_cut_off() || has_unreachable_group(), failures_.size(),
            mover_.get_copied_revision_count(), moved_take_count_};
  }

 private:
  struct Failure {
    Time retry_time;
    Duration delay{};
  };

  /// True if most of the stores that this coordinator asks for their queues do not answer.
  [[nodiscard]] bool is_cut_off() const;
  /// True if no replica of one of its groups does.
  [[nodiscard]] bool has_unreachable_group() const;
  void record_store_status(const std::string& address, const Status& status);
  Detached publish_availability();
  /// Changes when the cluster adopts a bucket, or its location changes. Has a fixed size.
  [[nodiscard]] std::string get_bucket_name() const;
  Detached compare_with_bucket();
  Detached acknowledge_earlier_takes(cluster::CoordinatorRoles roles);
  Detached settle_revision_notes();
  Detached serve_queue(pb::ArchiveQueue queue, Duration interval, Duration min_age);
  /// Handles the takes that the store at `address` lists.
  Future<Status> serve_store(std::string address, pb::ListArchiveQueueRequest request);
  /// Resolves with false if the take is to be visited again. Fails only if the bucket is unusable,
  /// so that one take does not hold up the others.
  Future<Result<bool>> archive_take(TakeId take_id, pb::ArchiveQueue queue, std::string address);
  Detached sweep_bucket();
  Future<Status> repeat_purges();
  /// Returns the latest time before which two stores consider a take expired, or 0.
  Future<int64_t> find_retention_cutoff();
  Future<Status> delete_expired_takes();

  ArchiverShares shares_;
  store::StoreClient& client_;
  store::TakeCatalog& catalog_;
  Scheduler& scheduler_;
  /// Without confirmations, which the mover makes once per step. A purge needs none.
  objects::ThrottledStore bucket_;
  objects::ThrottledStore confirmed_bucket_;
  ArchiveGuard& guard_;
  const ArchiveOptions options_;
  TakeMover mover_;
  ChunkMerger merger_;
  BucketComparison comparison_;
  /// By address, whether each store of this coordinator's share has answered its last request.
  std::map<std::string, bool> store_answers_;
  std::set<TakeId> busy_takes_;
  std::map<TakeId, Failure> failures_;
  uint64_t moved_take_count_ = 0;
};

}  // namespace cuckoo::archive
