#pragma once

#include "archive/archive.h"
#include "archive/archive_guard.h"
#include "archive/chunk_merger.h"
#include "archive/take_mover.h"
#include "objects/throttled_store.h"

namespace cuckoo::archive {

/// Works through the stores' queues, for this coordinator's share of the placement groups. The
/// coordinator that has group 0 also repeats purges and deletes expired takes. Correctness does not
/// depend on agreement about the shares.
class Archiver {
 public:
  /// `client` must give the same answers wherever a take is, and is not called before this returns.
  Archiver(const cluster::NodeDirectory& directory, store::StoreClient& client,
           store::TakeCatalog& catalog, objects::ObjectStore& bucket, ArchiveGuard& guard,
           ArchiveOptions options);

  [[nodiscard]] ArchiveStatus get_status() const {
    return {!guard_.is_usable(), failures_.size(), mover_.get_copied_revision_count(),
            moved_take_count_};
  }

 private:
  struct Failure {
    Time retry_time;
    Duration delay{};
  };

  [[nodiscard]] std::vector<uint32_t> list_own_groups() const;
  Future<Status> check_bucket();
  Detached serve_queue(pb::ArchiveQueue queue, Duration interval, Duration min_age);
  /// Handles the takes that the store at `address` lists.
  Future<Status> serve_store(std::string address, pb::ListArchiveQueueRequest request);
  Future<Status> archive_take(TakeId take_id, pb::ArchiveQueue queue, std::string address);
  Detached sweep_bucket();
  Future<Status> repeat_purges();
  /// Returns the latest time before which two stores consider a take expired, or 0.
  Future<int64_t> find_retention_cutoff();
  Future<Status> delete_expired_takes();

  const cluster::NodeDirectory& directory_;
  store::StoreClient& client_;
  store::TakeCatalog& catalog_;
  Scheduler& scheduler_;
  objects::ThrottledStore bucket_;
  ArchiveGuard& guard_;
  const ArchiveOptions options_;
  TakeMover mover_;
  ChunkMerger merger_;
  std::set<TakeId> busy_takes_;
  std::map<TakeId, Failure> failures_;
  std::string bucket_error_;
  uint64_t moved_take_count_ = 0;
};

}  // namespace cuckoo::archive
