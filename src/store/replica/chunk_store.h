#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/future.h"

namespace cuckoo::store {

struct ScrubStep {
  /// Empty once the pass has ended. Stays valid across restarts.
  std::string next_cursor;
  size_t byte_count = 0;
  /// Of blobs that are unreadable or not intact.
  std::vector<std::string> damaged_keys;
  /// Of records that list only deleted blobs. The caller should delete them.
  std::vector<std::string> obsolete_keys;
};

/// One ordered key space of small records and large blobs. A key is always one or the other.
class DiskReader {
 public:
  /// Returns false to end the scan. The value of a blob's key is unspecified.
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;

  virtual ~DiskReader() = default;

  virtual std::optional<std::string> read_record(std::string_view key) = 0;
  /// Appends the blob's bytes, which the caller verifies. Returns false, and appends none, if it is
  /// absent or unreadable.
  virtual bool read_blob_into(std::string_view key, std::string& output) = 0;
  std::optional<std::string> read_blob(std::string_view key) {
    std::string bytes;
    if (!read_blob_into(key, bytes)) return std::nullopt;
    return bytes;
  }
  /// Increases with each read_blob_into() that failed with an I/O error, which can be transient.
  [[nodiscard]] virtual size_t get_read_error_count() const = 0;
  /// Visits the keys in [first_key, end_key) in order. `visitor` must not write.
  virtual void scan_keys(std::string_view first_key, std::string_view end_key,
                         const Visitor& visitor) = 0;
  /// Passes the next blobs, up to about 2 MiB, to `is_intact`, in the order that is cheapest to
  /// read. An empty `cursor` starts a pass, which covers the blobs written before it.
  virtual ScrubStep scrub_blobs(std::string_view cursor, const Visitor& is_intact) = 0;
  /// Like scrub_blobs(), but reads no blob: finds only those whose file is missing or too short.
  virtual ScrubStep find_truncated_blobs(std::string_view cursor) = 0;
};

/// Reads see the transaction's own writes.
class DiskTransaction : public DiskReader {
 public:
  virtual void write_record(std::string_view key, std::string_view value) = 0;
  virtual void delete_record(std::string_view key) = 0;
  /// Has data removed from the disk soon afterwards. If `prefix` is the key of a take state, that
  /// is its earlier values. If it is the start of keys of a user index, those that are deleted. An
  /// empty `prefix` stands for all of both. `prefix` itself stays on the disk for longer.
  virtual void purge_records(std::string_view prefix) = 0;
  /// The bytes of a replaced or deleted blob are removed from the disk soon afterwards.
  virtual void write_blob(std::string_view key, std::string_view bytes) = 0;
  virtual void delete_blob(std::string_view key) = 0;
  /// The same with a longer delay, which costs much less if the blobs that were written at about
  /// the same time follow.
  virtual void retire_blob(std::string_view key) = 0;
  /// Includes the writes of earlier jobs that share this job's sync.
  [[nodiscard]] virtual bool has_writes() const = 0;
};

struct DiskState {
  uint64_t free_bytes = 0;
  uint64_t capacity_bytes = 0;
  /// Increases when the files are reopened, which can lose synced data, before any later job runs.
  uint64_t reset_count = 0;
  /// Files from before a reset remain, which deletions and erasures do not reach.
  bool has_quarantined_files = false;
  /// The files were opened without the writes from a corrupt or missing log record on.
  bool has_lost_writes = false;
  /// Names the files that the latest reset has quarantined. 0 if it did not, and after a restart.
  uint64_t quarantine_id = 0;
};

/// What ChunkStore::await_zeroing() does about the blobs of DiskTransaction::retire_blob().
enum class RetiredBlobs { kIgnore, kAwait, kZeroNow };

/// A store node's disk. Jobs may run on other threads, so they touch only their argument and the
/// variables of the coroutine that awaits them. Futures resolve on the event loop, and never before
/// the call returns. A job fails if a record that it read is corrupt.
class ChunkStore {
 public:
  using ReadJob = std::function<void(DiskReader&)>;
  using WriteJob = std::function<void(DiskTransaction&)>;

  virtual ~ChunkStore() = default;

  /// Runs `job` atomically, after all earlier write jobs. Succeeds once its writes are synced.
  virtual Future<Status> run_write(WriteJob job) = 0;
  /// `job` sees only synced writes. Write jobs can commit between two of its reads.
  virtual Future<Status> run_read(ReadJob job) = 0;

  /// Succeeds once no file has the bytes of a blob that a finished job has replaced or deleted.
  virtual Future<Status> await_zeroing(RetiredBlobs retired_blobs) = 0;

  /// Jobs may call this.
  [[nodiscard]] virtual DiskState get_state() const = 0;
  /// Starts deleting the files that had this DiskState::quarantine_id, if they still exist.
  virtual void delete_quarantined_files(uint64_t quarantine_id) = 0;
};

}  // namespace cuckoo::store
