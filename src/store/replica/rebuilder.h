#pragma once

#include "store/replica/repairer.h"

namespace cuckoo::store {

/// Completes the takes that are marked incomplete. Those of which this store has no blob, as after
/// the loss of a disk or a move, are copied in batches that share requests and commits. The others,
/// and any that a batch leaves incomplete, go to the Repairer.
///
/// The size of a batch follows the time that batches take, so a rebuild uses the speed of the disks
/// and the network without building a queue in front of live saves.
class Rebuilder {
 public:
  Rebuilder(Replica& replica, BlobCopier& copier, Repairer& repairer);

 private:
  struct TakeCopy {
    /// From before the first blob was copied.
    pb::TakeState state;
    uint32_t copied_blob_count = 0;
    bool has_ended = false;
    bool is_complete = false;
  };

  Future<Result<pb::FetchTakesResponse>> fetch_takes(pb::FetchTakesRequest request);

  Detached complete_takes_periodically();
  /// Returns the takes that still need a repair.
  Future<std::vector<TakeId>> copy_absent_takes(std::vector<TakeId> take_ids);
  /// Removes a batch from the front of `take_ids`, of which `address` holds every take.
  std::vector<TakeId> extract_batch(std::deque<TakeId>& take_ids, const std::string& address);
  /// Adds the takes that it completes to `complete_takes`.
  Future<Status> copy_batch(std::vector<TakeId> take_ids, std::string address,
                            std::set<TakeId>& complete_takes);
  /// Makes one request and one commit, and so advances at least the first of `copies`.
  Future<Status> copy_next_blobs(std::span<TakeCopy> copies, std::string address);
  /// Returns the number of bytes written.
  static size_t write_blobs(DiskTransaction& transaction, const pb::FetchTakesResponse::Take& part,
                            TakeCopy& copy);
  [[nodiscard]] size_t get_request_bytes() const;

  Replica& replica_;
  BlobCopier& copier_;
  Repairer& repairer_;
  size_t request_bytes_;
  /// Falls only gradually, so that one batch does not get many large takes.
  size_t bytes_per_take_;
};

}  // namespace cuckoo::store
