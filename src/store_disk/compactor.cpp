#include "store_disk/compactor.h"

#include <rocksdb/write_batch.h>

#include "store_node/take_table.h"

namespace cuckoo::store {
namespace {

// Both are followed by a segment id.
constexpr std::string_view kFragmentedPrefix = "~c";
constexpr std::string_view kWastedBytesPrefix = "~w";

constexpr int64_t kMaxWasteDivisor = 20;
constexpr size_t kMaxKeysPerStep = 50'000;
constexpr size_t kMaxBytesPerStep = 2 << 20;
/// A pass uses more space until it ends, so it takes one segment for this much free space.
constexpr uint64_t kFreeBytesPerSegment = 256 << 20;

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

ChunkStore::WriteJob Compactor::plan_step(DiskReader& reader, uint64_t active_segment_id,
                                          uint64_t free_bytes) {
  if (segment_ids_.empty()) start_pass(reader, active_segment_id, free_bytes);
  if (segment_ids_.empty()) return nullptr;
  return next_key_.empty() ? finish_pass() : plan_moves(reader);
}

void Compactor::start_pass(DiskReader& reader, uint64_t active_segment_id, uint64_t free_bytes) {
  const Time now = std::chrono::steady_clock::now();
  if (now < start_time_) return;
  start_time_ = now;
  next_key_ = make_take_key(TakeIndex::kBlobs, {});
  reader.scan_keys(kFragmentedPrefix, make_segment_key(kFragmentedPrefix, active_segment_id),
                   [&](std::string_view key, std::string_view) {
                     if (segment_ids_.size() == free_bytes / kFreeBytesPerSegment) return false;
                     key.remove_prefix(kFragmentedPrefix.size());
                     segment_ids_.insert(consume_big_endian<uint64_t>(key));
                     return true;
                   });
}

ChunkStore::WriteJob Compactor::plan_moves(DiskReader& reader) {
  struct Move {
    std::string key;
    std::string encoded_extent;
    std::string bytes;
  };
  std::vector<Move> moves;
  size_t key_count = 0;
  size_t byte_count = 0;
  const auto collect_move = [&](std::string_view key, std::string_view encoded_extent) {
    if (key_count++ == kMaxKeysPerStep || byte_count >= kMaxBytesPerStep) {
      next_key_ = key;
      return false;
    }
    const std::optional<Extent> extent = parse_extent(encoded_extent);
    if (!extent || !segment_ids_.contains(extent->segment_id)) return true;
    byte_count += extent->size;
    if (std::optional<std::string> bytes = reader.read_blob(key)) {
      moves.push_back({std::string(key), std::string(encoded_extent), std::move(*bytes)});
    }
    return true;
  };
  const std::string first_key = std::exchange(next_key_, "");
  reader.scan_keys(first_key, get_prefix_end(first_key.substr(0, 1)), collect_move);
  return [moves = std::move(moves)](DiskTransaction& transaction) {
    for (const Move& move : moves) {
      // The blob may have been deleted or replaced since it was read.
      if (transaction.read_record(move.key) == move.encoded_extent)
        transaction.write_blob(move.key, move.bytes);
    }
  };
}

ChunkStore::WriteJob Compactor::finish_pass() {
  // Passes take at most a fifth of the time, however large the index is.
  start_time_ += 5 * (std::chrono::steady_clock::now() - start_time_);
  // A segment with an unreadable blob remains, and must not start one pass after another.
  return [segment_ids = std::exchange(segment_ids_, {})](DiskTransaction& transaction) {
    for (const uint64_t segment_id : segment_ids) {
      transaction.delete_record(make_segment_key(kFragmentedPrefix, segment_id));
    }
  };
}

}  // namespace cuckoo::store
