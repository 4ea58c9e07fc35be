#pragma once

#include "store/disk/segment_log.h"
#include "store/replica/chunk_store.h"

namespace cuckoo::store {

/// Implements DiskReader::scrub_blobs(). `tail` is the extent of the newest commit.
ScrubStep scrub_log(DiskReader& reader, const SegmentLog& log, Extent tail, std::string_view cursor,
                    const DiskReader::Visitor& is_intact);

/// Lists the live blobs from position `first` on that end after the file of its segment.
ScrubStep list_truncated_blobs(DiskReader& reader, const SegmentLog& log, Extent first);

}  // namespace cuckoo::store
