#include "store/disk/compactor.h"

#include <rocksdb/write_batch.h>

#include "store/client/blob_format.h"
#include "store/disk/reverse_index.h"

namespace cuckoo::store {
namespace {

// Both are followed by a segment id.
constexpr std::string_view kFragmentedPrefix = "~c";
constexpr std::string_view kWastedBytesPrefix = "~w";

constexpr int64_t kMaxWasteDivisor = 20;
/// A step shares its commit with live appends.
constexpr size_t kMaxBytesPerStep = 2 << 20;
constexpr uint64_t kMinFreeBytes = uint64_t{2} * kSegmentBytes;

std::string make_segment_key(std::string_view prefix, uint64_t segment_id) {
  std::string key(prefix);
  append_big_endian(key, segment_id);
  return key;
}

}  // namespace

void record_fragmentation(DiskReader& reader, const Erasure& erasure, rocksdb::WriteBatch& batch) {
  const std::string waste_key = make_segment_key(kWastedBytesPrefix, erasure.segment_id);
  int64_t wasted_bytes = erasure.erased_bytes - erasure.freed_bytes;
  const std::string stored = reader.read_record(waste_key).value_or("");
  if (std::string_view input = stored; input.size() == sizeof(uint32_t)) {
    wasted_bytes += consume_big_endian<uint32_t>(input);
  }
  std::string value;
  append_big_endian(value, static_cast<uint32_t>(wasted_bytes));
  const auto set_record = [&](const std::string& key, bool is_present) {
    return is_present && erasure.segment_size != 0 ? batch.Put(key, value) : batch.Delete(key);
  };
  set_record(waste_key, wasted_bytes > 0);
  set_record(make_segment_key(kFragmentedPrefix, erasure.segment_id),
             wasted_bytes > erasure.segment_size / kMaxWasteDivisor);
}

bool Compactor::try_start(uint64_t segment_id, uint64_t free_bytes) {
  if (segment_id != next_position_.segment_id) start_if_space_permits(segment_id, free_bytes);
  return is_running_;
}

void Compactor::start_if_space_permits(uint64_t segment_id, uint64_t free_bytes) {
  is_running_ = free_bytes >= kMinFreeBytes;
  if (is_running_) next_position_ = {segment_id};
}

ChunkStore::WriteJob Compactor::plan_step(DiskReader& reader, uint64_t free_bytes) {
  const auto start_segment = [&](std::string_view key, std::string_view) {
    key.remove_prefix(kFragmentedPrefix.size());
    start_if_space_permits(consume_big_endian<uint64_t>(key), free_bytes);
    return false;
  };
  if (!is_running_) {
    reader.scan_keys(kFragmentedPrefix,
                     make_segment_key(kFragmentedPrefix, log_.get_active_segment_id()),
                     start_segment);
  }
  if (!is_running_) return nullptr;

  std::vector<std::pair<LoggedBlob, std::string>> moves;
  for (size_t byte_count = 0; byte_count < kMaxBytesPerStep;) {
    const std::optional<LogRange> range = find_segment_range(reader, next_position_);
    is_running_ = range.has_value();
    if (!range) break;
    next_position_ = range->get_next_position();
    const SegmentLog::UncachedRange bytes(log_, range->extent);
    for (const LoggedBlob& blob : range->blobs) {
      const std::optional<std::string_view> blob_bytes = bytes.find_bytes(blob.extent);
      if (!blob_bytes || !blob.is_live(reader)) continue;
      moves.emplace_back(blob, *blob_bytes);
      byte_count += blob.extent.size;
    }
  }
  return [moves = std::move(moves), is_last_step = !is_running_,
          segment_id = next_position_.segment_id](DiskTransaction& transaction) {
    for (const auto& [blob, bytes] : moves) {
      // The blob may have been deleted or replaced since it was read.
      if (blob.is_live(transaction)) transaction.write_blob(blob.key, bytes);
    }
    // A segment with an unreadable blob remains, and must not be compacted again and again.
    if (is_last_step) transaction.delete_record(make_segment_key(kFragmentedPrefix, segment_id));
  };
}

}  // namespace cuckoo::store
