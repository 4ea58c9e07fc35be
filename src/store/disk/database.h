#pragma once

#include "base/time.h"
#include "store/disk/compactor.h"
#include "store/disk/disk_job.h"

namespace cuckoo::store {

/// The files of a ChunkStore: blobs in a segment log, and records and blob locations in RocksDB.
/// journal/take-store-disk.md compares this with keeping the blobs in RocksDB.
///
/// Calls block. One thread writes and one erases while any number read. After a failed write the
/// database must be opened again.
class Database {
 public:
  Database(const std::filesystem::path& directory, rocksdb::Env& environment);

  rocksdb::Status open_files();
  /// Salvages what is intact of a corrupt index. The object is not to be used afterwards.
  rocksdb::Status repair_files();
  /// Needs no free space. Only run_read() may follow.
  rocksdb::Status open_files_read_only() { return index_.open_files_read_only(); }
  /// True if open_files() dropped the writes from a corrupt or missing log record on.
  [[nodiscard]] bool has_lost_writes() const { return index_.has_lost_writes(); }

  rocksdb::Status run_write(const ChunkStore::WriteJob& job);
  rocksdb::Status run_read(const ChunkStore::ReadJob& job);

  /// Erases some of the bytes of deleted blobs. Returns false if there are none, or if a
  /// compaction is to run first. With `is_retirement_due`, retired blobs have no delay.
  Result<bool> erase_dead_extents(uint64_t free_bytes, bool is_retirement_due = false);
  /// True if the last call of erase_dead_extents() found only retired blobs left to erase.
  [[nodiscard]] bool is_erasure_queue_empty() const { return is_erasure_queue_empty_; }
  /// For the thread that erases. See RecordPurger::purge_records().
  rocksdb::Status purge_records(uint64_t free_bytes, std::atomic<bool>& is_canceled) {
    return index_.purge_records(free_bytes, is_canceled);
  }
  bool is_index_purge_blocked(uint64_t free_bytes) {
    return is_purge_blocked(index_.get_instance(), free_bytes);
  }
  /// For the thread that erases. See Compactor::plan_step().
  ChunkStore::WriteJob plan_compaction_step(uint64_t free_bytes);

 private:
  /// Queues one segment's retired blobs for erasure. Returns false if none are due.
  Result<bool> queue_retired_blobs(uint64_t free_bytes);
  /// Empties the write buffer and the caches, so that their size depends on the load, not on
  /// uptime.
  rocksdb::Status flush_if_due();

  const std::filesystem::path directory_;
  rocksdb::Env& environment_;
  RecordIndex index_;
  SegmentLog log_;
  Compactor compactor_{log_};
  WriteCache write_cache_;
  Time next_flush_time_;
  std::atomic<uint64_t> erasure_count_ = 0;
  const JobFiles files_{index_, log_, environment_, erasure_count_};
  /// The erasure continues from this extent.
  Extent erasure_cursor_;
  bool is_erasure_queue_empty_ = false;
};

Error to_error(const rocksdb::Status& status);

}  // namespace cuckoo::store
