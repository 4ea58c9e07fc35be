#pragma once

#include <rocksdb/write_batch.h>

#include <set>

#include "store/disk/segment_log.h"
#include "store/replica/chunk_store.h"

// A retired blob only marks its segment. Takes that were recorded together are retired at about the
// same time, so once those marks stop, most of the segment is erased at once and nothing is moved.

namespace cuckoo::store {

/// The record of a segment with retired blobs that are not queued for erasure yet.
struct RetirementMark {
  uint64_t segment_id = 0;
  /// When a blob was last retired.
  uint64_t unix_us = 0;
};

void write_retirement_mark(DiskTransaction& transaction, RetirementMark mark);
/// Returns a mark that has not changed for 30 s, or any mark if `free_bytes` is low.
std::optional<RetirementMark> find_due_mark(DiskReader& reader, uint64_t now_unix_us,
                                            uint64_t free_bytes);
std::set<uint64_t> list_marked_segments(DiskReader& reader);
/// Queues every blob of the segment for erasure that is not live.
void queue_dead_blobs(DiskReader& reader, uint64_t segment_id, rocksdb::WriteBatch& batch);
/// Keeps a mark that a later commit has changed.
void delete_retirement_mark(DiskReader& reader, RetirementMark mark, rocksdb::WriteBatch& batch);

}  // namespace cuckoo::store
