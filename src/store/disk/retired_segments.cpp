#include "store/disk/retired_segments.h"

#include "store/disk/erasure_plan.h"
#include "store/disk/reverse_index.h"
#include "store/replica/take_table.h"

namespace cuckoo::store {
namespace {

constexpr std::string_view kRetirementMarkPrefix = "~g";
constexpr uint64_t kRetirementDelayUs = 30'000'000;
constexpr uint64_t kMinFreeBytesToDelay = uint64_t{2} << 30;

std::string append_integer(std::string_view prefix, uint64_t value) {
  std::string bytes(prefix);
  append_big_endian(bytes, value);
  return bytes;
}

}  // namespace

void write_retirement_mark(DiskTransaction& transaction, RetirementMark mark) {
  transaction.write_record(append_integer(kRetirementMarkPrefix, mark.segment_id),
                           append_integer("", mark.unix_us));
}

std::optional<RetirementMark> find_due_mark(DiskReader& reader, uint64_t now_unix_us,
                                            uint64_t free_bytes) {
  std::optional<RetirementMark> due_mark;
  const auto check_mark = [&](std::string_view key, std::string_view value) {
    key.remove_prefix(kRetirementMarkPrefix.size());
    const RetirementMark mark{consume_big_endian<uint64_t>(key),
                              consume_big_endian<uint64_t>(value)};
    // The clock can have been set back.
    const uint64_t age_us =
        std::max(now_unix_us, mark.unix_us) - std::min(now_unix_us, mark.unix_us);
    if (age_us >= kRetirementDelayUs || free_bytes < kMinFreeBytesToDelay) due_mark = mark;
    return !due_mark;
  };
  reader.scan_keys(kRetirementMarkPrefix, get_prefix_end(kRetirementMarkPrefix), check_mark);
  return due_mark;
}

std::set<uint64_t> list_marked_segments(DiskReader& reader) {
  std::set<uint64_t> segment_ids;
  reader.scan_keys(kRetirementMarkPrefix, get_prefix_end(kRetirementMarkPrefix),
                   [&](std::string_view key, std::string_view) {
                     key.remove_prefix(kRetirementMarkPrefix.size());
                     segment_ids.insert(consume_big_endian<uint64_t>(key));
                     return true;
                   });
  return segment_ids;
}

void queue_dead_blobs(DiskReader& reader, uint64_t segment_id, rocksdb::WriteBatch& batch) {
  std::vector<Extent> extents;
  for (auto range = find_segment_range(reader, {segment_id}); range;
       range = find_segment_range(reader, range->get_next_position())) {
    for (const LoggedBlob& blob : range->blobs) {
      if (blob.is_live(reader)) continue;
      if (extents.empty() || extents.back().get_end() != blob.extent.offset)
        extents.push_back({segment_id, blob.extent.offset});
      extents.back().size += blob.extent.size;
    }
  }
  for (const Extent& extent : extents) batch.Put(make_dead_extent_key(extent), "");
}

void delete_retirement_mark(DiskReader& reader, RetirementMark mark, rocksdb::WriteBatch& batch) {
  const std::string key = append_integer(kRetirementMarkPrefix, mark.segment_id);
  if (reader.read_record(key) == append_integer("", mark.unix_us)) batch.Delete(key);
}

}  // namespace cuckoo::store
