#pragma once

#include "store/disk/segment_log.h"
#include "store/replica/chunk_store.h"

namespace cuckoo::store {

/// Implements DiskReader::scrub_blobs(). `tail` is the extent of the newest commit.
ScrubStep scrub_log(DiskReader& reader, const SegmentLog& log, Extent tail, std::string_view cursor,
                    const DiskReader::Visitor& is_intact);

}  // namespace cuckoo::store
