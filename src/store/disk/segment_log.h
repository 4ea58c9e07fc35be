#pragma once

#include <rocksdb/env.h>

#include <atomic>
#include <cstdlib>
#include <filesystem>
#include <optional>
#include <span>

#include "platform/files.h"

namespace cuckoo::store {

/// A segment is closed once it has this size.
inline constexpr uint32_t kSegmentBytes = 64 << 20;

/// A byte range of one segment file.
struct Extent {
  /// Microseconds of Unix time at the segment's creation, so that an id is never used again.
  uint64_t segment_id = 0;
  uint32_t offset = 0;
  uint32_t size = 0;

  [[nodiscard]] uint32_t get_end() const { return offset + size; }
  bool operator==(const Extent&) const = default;
};

/// Encoded extents sort by segment, then by offset.
std::string encode_extent(Extent extent);
std::optional<Extent> parse_extent(std::string_view bytes);

struct Erasure {
  uint64_t segment_id = 0;
  int64_t erased_bytes = 0;
  /// In whole blocks, which can include bytes of earlier erasures.
  int64_t freed_bytes = 0;
  /// 0 if the segment no longer exists.
  int64_t segment_size = 0;
};

/// Blobs back to back in append-only files. Only the index knows where each one starts.
class SegmentLog {
 public:
  /// Keeps the last segment it read open.
  class Reader {
   public:
    explicit Reader(const SegmentLog& log) : log_(log) {}
    /// Appends to `output`, unless the file is missing, too short or has a bad sector.
    rocksdb::Status read_extent(Extent extent, std::string& output);
    /// The number of reads that the device has failed.
    [[nodiscard]] size_t get_error_count() const { return error_count_; }

   private:
    const SegmentLog& log_;
    uint64_t segment_id_ = 0;
    platform::FileDescriptor file_;
    size_t error_count_ = 0;
  };

  /// One large read from the device itself, which neither uses nor fills the page cache.
  class UncachedRange {
   public:
    UncachedRange(const SegmentLog& log, Extent extent);
    /// `extent` must lie in the range. Returns nothing if it could not be read.
    [[nodiscard]] std::optional<std::string_view> find_bytes(Extent extent) const;

   private:
    uint32_t offset_;
    size_t size_ = 0;
    std::unique_ptr<char, decltype(&std::free)> buffer_{nullptr, std::free};
  };

  SegmentLog(std::filesystem::path directory, rocksdb::Env& environment);

  /// Removes the bytes after `tail`, the last ones that the index refers to. Appends go to a new
  /// segment.
  rocksdb::Status recover_log(std::optional<Extent> tail);

  [[nodiscard]] uint64_t get_active_segment_id() const { return active_segment_id_; }
  [[nodiscard]] bool has_files() const;
  /// All bytes of the newest file, if there is one.
  [[nodiscard]] std::optional<Extent> find_last_extent() const;
  /// 0 if the file is missing or inaccessible.
  [[nodiscard]] uint32_t get_file_size(uint64_t segment_id) const;

  // For the write thread.

  /// sync_blobs() reports a failure.
  Extent append_blob(std::string_view bytes);
  /// Returns the bytes if they are not in the file yet.
  [[nodiscard]] std::optional<std::string_view> find_buffered_blob(Extent extent) const;
  [[nodiscard]] Extent get_unsynced_extent() const;
  rocksdb::Status sync_blobs();

  /// Durably zeroes extents of one segment, frees the blocks that are then all zero, and deletes a
  /// closed segment that has no others. Callable from another thread.
  [[nodiscard]] Result<Erasure> erase_extents(std::span<const Extent> extents) const;

 private:
  [[nodiscard]] std::filesystem::path get_path(uint64_t segment_id) const;
  void start_segment();
  void write_buffer();

  const std::filesystem::path directory_;
  rocksdb::Env& environment_;
  std::unique_ptr<rocksdb::Directory> directory_handle_;
  std::atomic<uint64_t> active_segment_id_ = 0;
  /// Null until the active segment has bytes.
  std::unique_ptr<rocksdb::WritableFile> active_file_;
  uint32_t synced_size_ = 0;
  /// The file's size. buffer_ follows.
  uint32_t written_size_ = 0;
  std::string buffer_;
  rocksdb::Status write_status_;
};

}  // namespace cuckoo::store
