#pragma once

#include <set>

#include "common/time.h"
#include "store_disk/segment_log.h"
#include "store_node/chunk_store.h"

namespace rocksdb {
class WriteBatch;
}

namespace cuckoo::store {

/// Tracks the erased bytes of a segment that still share a block with live ones, and marks the
/// segment as fragmented while they exceed a twentieth of its size.
void record_fragmentation(DiskReader& reader, const Erasure& erasure, rocksdb::WriteBatch& batch);

/// Moves the live blobs of fragmented segments to the end of the log, after which the erasure
/// deletes those segments. A pass scans the index in key order, so a moved take is contiguous.
class Compactor {
 public:
  /// Returns the next write job, or null if there is none. Call it only once the previous job has
  /// ended and the dead extents are erased.
  ChunkStore::WriteJob plan_step(DiskReader& reader, uint64_t active_segment_id,
                                 uint64_t free_bytes);

 private:
  void start_pass(DiskReader& reader, uint64_t active_segment_id, uint64_t free_bytes);
  ChunkStore::WriteJob plan_moves(DiskReader& reader);
  ChunkStore::WriteJob finish_pass();

  /// Empty between passes.
  std::set<uint64_t> segment_ids_;
  /// Where the scan continues. Empty once it is complete.
  std::string next_key_;
  /// Of the current pass, or the earliest of the next one.
  Time start_time_;
};

}  // namespace cuckoo::store
