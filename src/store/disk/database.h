#pragma once

#include <rocksdb/db.h>

#include <boost/container/string.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "base/time.h"
#include "store/disk/compactor.h"
#include "store/disk/log_gap_filter.h"
#include "store/disk/record_purger.h"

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
  /// Needs no free space. Only run_read() may follow.
  rocksdb::Status open_files_read_only();
  /// True if open_files() dropped the writes from a corrupt or missing log record on.
  [[nodiscard]] bool has_lost_writes() const { return has_lost_writes_; }

  rocksdb::Status run_write(const ChunkStore::WriteJob& job);
  rocksdb::Status run_read(const ChunkStore::ReadJob& job);

  /// Erases some of the bytes of deleted blobs. Returns false if there are none, or if a
  /// compaction is to run first.
  Result<bool> erase_dead_extents(uint64_t free_bytes);
  /// For the thread that erases. See RecordPurger::purge_records().
  rocksdb::Status purge_records(uint64_t free_bytes, std::atomic<bool>& is_canceled);
  /// For the thread that erases. See Compactor::plan_step().
  ChunkStore::WriteJob plan_compaction_step(uint64_t free_bytes);

 private:
  class FailureLatch;
  class Transaction;
  using RecordCache = boost::unordered_flat_map<std::string, std::string>;
  /// Two keys of a take, without their prefix, between which it has no blob. Unlike std::string,
  /// the type holds those 16 bytes inline.
  struct KeyGap {
    boost::container::string previous;
    boost::container::string next;
  };

  rocksdb::Status open_index(rocksdb::WALRecoveryMode recovery_mode);
  /// Runs `change` while no other one runs, unless the index has failed before.
  rocksdb::Status change_index(const std::function<rocksdb::Status()>& change);
  /// Queues one segment's retired blobs for erasure. Returns false if none are due.
  Result<bool> queue_retired_blobs(uint64_t free_bytes);
  /// Empties the write buffer and the caches, so that their size depends on the load, not on
  /// uptime.
  rocksdb::Status flush_if_due();

  const std::filesystem::path directory_;
  rocksdb::Env& environment_;
  std::shared_ptr<FailureLatch> failure_latch_;
  std::mutex change_mutex_;
  LogGapFilter log_gap_filter_;
  const std::shared_ptr<RecordPurger> purger_ = std::make_shared<RecordPurger>();
  std::unique_ptr<rocksdb::DB> index_;
  bool has_lost_writes_ = false;
  SegmentLog log_;
  Compactor compactor_{log_};
  /// Records that write jobs have read: every append reads its take's state.
  RecordCache record_cache_;
  /// By take prefix, the gap after the take's newest blob. Its next chunks need no lookup.
  boost::unordered_flat_map<std::string, KeyGap> key_gaps_;
  Time next_flush_time_;
  /// Increases before each erasure, so that a reader notices one that overtakes it.
  std::atomic<uint64_t> erasure_count_ = 0;
  /// The erasure continues from this extent.
  Extent erasure_cursor_;
};

Error to_error(const rocksdb::Status& status);

}  // namespace cuckoo::store
