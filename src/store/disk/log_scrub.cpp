#include "store/disk/log_scrub.h"

#include "store/disk/reverse_index.h"

namespace cuckoo::store {
namespace {

/// So that the scrubber's rate also limits its CPU time on small blobs.
constexpr size_t kMinChargedBlobBytes = 2048;

}  // namespace

// A cursor is the next position, and the end of the log when the pass began.
ScrubStep scrub_log(DiskReader& reader, const SegmentLog& log, Extent tail, std::string_view cursor,
                    const DiskReader::Visitor& is_intact) {
  const Extent first = parse_extent(cursor.substr(0, cursor.size() / 2)).value_or(Extent());
  const Extent end = parse_extent(cursor.substr(cursor.size() / 2))
                         .value_or(Extent{tail.segment_id, tail.get_end()});
  std::optional<LogRange> range = find_log_range(reader, first, end);
  if (!range) return {};
  ScrubStep step{encode_extent(range->get_next_position()) + encode_extent(end),
                 std::max<size_t>(range->extent.size, range->blobs.size() * kMinChargedBlobBytes)};
  const SegmentLog::UncachedRange bytes(log, range->extent);
  size_t dead_count = 0;
  for (const LoggedBlob& blob : range->blobs) {
    const std::optional<std::string_view> blob_bytes = bytes.find_bytes(blob.extent);
    if (blob_bytes && is_intact(blob.key, *blob_bytes)) continue;
    if (blob.is_live(reader)) {
      step.damaged_keys.push_back(blob.key);
    } else {
      ++dead_count;
    }
  }
  if (dead_count == range->blobs.size()) step.obsolete_keys = std::move(range->record_keys);
  return step;
}

ScrubStep list_truncated_blobs(DiskReader& reader, const SegmentLog& log, Extent first) {
  ScrubStep step{encode_extent({first.segment_id + 1})};
  for (auto range = find_segment_range(reader, first); range;
       range = find_segment_range(reader, range->get_next_position())) {
    // The active segment grows, so the size is read after the records.
    const uint32_t file_size = log.get_file_size(first.segment_id);
    for (const LoggedBlob& blob : range->blobs) {
      if (blob.extent.get_end() > file_size && blob.is_live(reader))
        step.damaged_keys.push_back(blob.key);
    }
  }
  return step;
}

}  // namespace cuckoo::store
