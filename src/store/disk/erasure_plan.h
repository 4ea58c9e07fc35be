#pragma once

#include "store/disk/segment_log.h"
#include "store/replica/chunk_store.h"

namespace cuckoo::store {

/// The key of the record that a deleted blob leaves until its bytes are erased.
std::string make_dead_extent_key(Extent extent);

/// One step of erasing deleted blobs, within one segment.
struct ErasurePlan {
  /// Ascending, and not empty.
  std::vector<Extent> dead_extents;
  /// Cover `dead_extents`, and no live blob.
  std::vector<Extent> holes;
  /// The segment is closed, and moving its live blobs is faster than punching all its holes.
  bool prefers_compaction = false;
  /// The segment's records in the reverse index, if it has no live blob.
  std::vector<std::string> obsolete_keys;
};

/// Returns nothing if no dead extent sorts at or after `first`.
std::optional<ErasurePlan> plan_erasure(DiskReader& reader, Extent first,
                                        uint64_t active_segment_id);

}  // namespace cuckoo::store
