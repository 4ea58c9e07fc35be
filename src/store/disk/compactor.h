#pragma once

#include "store/disk/segment_log.h"
#include "store/replica/chunk_store.h"

namespace rocksdb {
class WriteBatch;
}

namespace cuckoo::store {

/// Tracks the erased bytes of a segment that still share a block with live ones, and marks the
/// segment as fragmented while they exceed a twentieth of its size.
void record_fragmentation(DiskReader& reader, const Erasure& erasure, rocksdb::WriteBatch& batch);

/// Moves the live blobs of a closed segment to the end of the log, after which the erasure deletes
/// that segment.
class Compactor {
 public:
  explicit Compactor(const SegmentLog& log) : log_(log) {}

  /// Fails if the disk is too full, or if this segment was the last to be compacted. It then has an
  /// unreadable blob, which another attempt would not move either.
  bool try_start(uint64_t segment_id, uint64_t free_bytes);
  [[nodiscard]] bool is_running() const { return is_running_; }

  /// Returns the next write job, or null if there is none. Starts on a fragmented segment unless it
  /// is running. Call it only once the previous job has ended.
  ChunkStore::WriteJob plan_step(DiskReader& reader, uint64_t free_bytes);

 private:
  void start_if_space_permits(uint64_t segment_id, uint64_t free_bytes);

  const SegmentLog& log_;
  Extent next_position_;
  bool is_running_ = false;
};

}  // namespace cuckoo::store
