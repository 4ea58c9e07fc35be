#include "store/disk/reverse_index.h"

#include "store/client/blob_format.h"

namespace cuckoo::store {
namespace {

/// Followed by the extent that the record's blobs fill.
const std::string kReverseIndexPrefix = "~r";
constexpr uint32_t kLogRangeBytes = 1 << 20;
constexpr size_t kEntryHeaderBytes = sizeof(uint32_t) + sizeof(uint8_t);

void parse_entries(std::string_view entries, LogRange& range) {
  while (entries.size() > kEntryHeaderBytes) {
    Extent extent = range.get_next_position();
    extent.size = consume_big_endian<uint32_t>(entries);
    const size_t key_size = consume_big_endian<uint8_t>(entries);
    range.blobs.push_back({std::string(entries.substr(0, key_size)), extent});
    entries.remove_prefix(range.blobs.back().key.size());
    range.extent.size += extent.size;
  }
}

}  // namespace

std::string make_reverse_index_key(Extent extent) {
  return kReverseIndexPrefix + encode_extent(extent);
}

std::optional<Extent> parse_reverse_index_key(std::string_view key) {
  if (!key.starts_with(kReverseIndexPrefix)) return std::nullopt;
  return parse_extent(key.substr(kReverseIndexPrefix.size()));
}

void ReverseIndexWriter::add_blob(std::string_view key, Extent extent) {
  if (entries_.empty()) extent_ = {extent.segment_id, extent.offset};
  extent_.size += extent.size;
  append_big_endian(entries_, extent.size);
  append_big_endian(entries_, static_cast<uint8_t>(key.size()));
  entries_.append(key);
  if (extent_.size >= kLogRangeBytes) flush_record();
}

void ReverseIndexWriter::flush_record() {
  if (extent_.size != 0) transaction_.write_record(make_reverse_index_key(extent_), entries_);
  extent_ = {};
  entries_.clear();
}

std::optional<LogRange> find_log_range(DiskReader& reader, Extent first, Extent end) {
  std::optional<LogRange> range;
  const auto add_record = [&](std::string_view key, std::string_view entries) {
    Extent position = parse_reverse_index_key(key).value();
    position.size = 0;
    if (!range) range = LogRange{position};
    if (position != range->get_next_position()) return false;
    range->record_keys.emplace_back(key);
    parse_entries(entries, *range);
    return range->extent.size < kLogRangeBytes;
  };
  reader.scan_keys(make_reverse_index_key(first), make_reverse_index_key(end), add_record);
  return range;
}

}  // namespace cuckoo::store
