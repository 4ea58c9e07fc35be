#pragma once

#include <rocksdb/db.h>

#include <filesystem>
#include <mutex>

#include "store/disk/log_gap_filter.h"
#include "store/disk/record_purger.h"

namespace cuckoo::store {

/// The RocksDB instance of a Database. Runs one change at a time, and none after a failure.
class RecordIndex {
 public:
  RecordIndex(std::filesystem::path directory, rocksdb::Env& environment)
      : directory_(std::move(directory)), environment_(environment) {}

  rocksdb::Status open_files();
  rocksdb::Status open_files_read_only();
  /// Rebuilds the closed index from the intact blocks of its tables and logs.
  rocksdb::Status repair_files();
  /// True if open_files() dropped the writes from a corrupt or missing log record on.
  [[nodiscard]] bool has_lost_writes() const { return has_lost_writes_; }

  /// Requires that the files are open. Changes go through run_change().
  rocksdb::DB& get_instance() { return *instance_; }
  /// Runs `change` while no other one runs, unless the index has failed before.
  rocksdb::Status run_change(const std::function<rocksdb::Status()>& change);
  /// As RecordPurger::purge_records().
  rocksdb::Status purge_records(uint64_t free_bytes, std::atomic<bool>& is_canceled);

 private:
  class FailureLatch;

  rocksdb::Status open_instance(rocksdb::WALRecoveryMode recovery_mode);

  const std::filesystem::path directory_;
  rocksdb::Env& environment_;
  std::shared_ptr<FailureLatch> failure_latch_;
  std::mutex change_mutex_;
  LogGapFilter log_gap_filter_;
  const std::shared_ptr<RecordPurger> purger_ = std::make_shared<RecordPurger>();
  std::unique_ptr<rocksdb::DB> instance_;
  bool has_lost_writes_ = false;
};

}  // namespace cuckoo::store
