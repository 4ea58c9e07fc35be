#pragma once

#include "store/disk/segment_log.h"
#include "store/replica/chunk_store.h"

// Records that list the blobs of the segment log in the order of their bytes, so that the log can
// be read sequentially. They are written with their blobs, and stay when those are deleted.

namespace cuckoo::store {

/// The key of the record whose blobs fill `extent`.
std::string make_reverse_index_key(Extent extent);
/// Returns nothing for the key of any other record.
std::optional<Extent> parse_reverse_index_key(std::string_view key);

/// Builds the records of one commit.
class ReverseIndexWriter {
 public:
  explicit ReverseIndexWriter(DiskTransaction& transaction) : transaction_(transaction) {}

  /// `extent` must follow that of the previous call.
  void add_blob(std::string_view key, Extent extent);
  void flush_record();

 private:
  DiskTransaction& transaction_;
  Extent extent_;
  std::string entries_;
};

struct LoggedBlob {
  std::string key;
  Extent extent;

  /// False, for good, once the blob is deleted, replaced or moved.
  [[nodiscard]] bool is_live(DiskReader& reader) const {
    return reader.read_record(key) == encode_extent(extent);
  }
};

/// Adjacent blobs of one segment.
struct LogRange {
  Extent extent;
  std::vector<LoggedBlob> blobs;
  std::vector<std::string> record_keys;

  [[nodiscard]] Extent get_next_position() const { return {extent.segment_id, extent.get_end()}; }
};

/// Returns the first blobs from position `first` on whose records start before position `end`, 1 to
/// 2 MiB of them if there are as many. A position is an extent of size 0.
std::optional<LogRange> find_log_range(DiskReader& reader, Extent first, Extent end);

/// The same up to the end of the segment of `first`.
inline std::optional<LogRange> find_segment_range(DiskReader& reader, Extent first) {
  return find_log_range(reader, first, {first.segment_id + 1});
}

}  // namespace cuckoo::store
