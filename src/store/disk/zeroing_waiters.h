#pragma once

#include <set>

#include "store/disk/database.h"
#include "store/disk/job_queue.h"

namespace cuckoo::store {

/// The pending calls of ChunkStore::await_zeroing(). Used by the thread that erases.
class ZeroingWaiters {
 public:
  using Entry = JobQueue<RetiredBlobs>::Entry;

  void add_entries(const std::vector<Entry>& entries);
  /// Calls Database::erase_dead_extents(), and adds the calls that then succeed to `finished`.
  Result<bool> erase_dead_extents(Database& database, uint64_t free_bytes,
                                  std::vector<Entry>& finished);
  std::vector<Entry> extract_entries();

 private:
  struct Waiter {
    Entry entry;
    /// Those that have had retired blobs ever since the call. Nothing until they are listed.
    std::optional<std::set<uint64_t>> segment_ids;
  };

  std::vector<Waiter> waiters_;
};

}  // namespace cuckoo::store
