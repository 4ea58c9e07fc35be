#include "store/disk/record_index.h"

#include <rocksdb/listener.h>

#include "store/disk/index_options.h"

namespace cuckoo::store {

/// Keeps the index's first error, and stops RocksDB from resuming after it. RocksDB 7.8.3 can
/// otherwise append to the log file that failed, and abort on an assertion.
class RecordIndex::FailureLatch final : public rocksdb::EventListener {
 public:
  void OnBackgroundError(rocksdb::BackgroundErrorReason, rocksdb::Status* status) override {
    record_status(*status);
  }
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason, rocksdb::Status,
                            bool* auto_recovery) override {
    *auto_recovery = false;
  }

  /// Returns the first error, if there is one.
  rocksdb::Status record_status(const rocksdb::Status& status) {
    const std::lock_guard lock(mutex_);
    if (failure_.ok()) failure_ = status;
    return failure_;
  }

 private:
  std::mutex mutex_;
  rocksdb::Status failure_;
};

rocksdb::Status RecordIndex::open_instance(rocksdb::WALRecoveryMode recovery_mode) {
  rocksdb::Options options = make_index_options(environment_);
  options.wal_recovery_mode = recovery_mode;
  failure_latch_ = std::make_shared<FailureLatch>();
  options.listeners.push_back(failure_latch_);
  options.compaction_filter_factory = purger_;
  log_gap_filter_.prepare_replay(options, directory_);
  options.wal_filter = &log_gap_filter_;
  rocksdb::DB* index = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(options, directory_, &index);
  instance_.reset(index);
  return status;
}

rocksdb::Status RecordIndex::open_files() {
  // The default mode silently drops every write from a corrupt log record on.
  rocksdb::Status status = open_instance(rocksdb::WALRecoveryMode::kTolerateCorruptedTailRecords);
  has_lost_writes_ = status.IsCorruption();
  if (has_lost_writes_) status = open_instance(rocksdb::WALRecoveryMode::kPointInTimeRecovery);
  has_lost_writes_ |= log_gap_filter_.has_gap();
  return status;
}

rocksdb::Status RecordIndex::open_files_read_only() {
  rocksdb::Options options = make_index_options(environment_);
  options.create_if_missing = false;
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kTolerateCorruptedTailRecords;
  log_gap_filter_.prepare_replay(options, directory_);
  options.wal_filter = &log_gap_filter_;
  rocksdb::DB* index = nullptr;
  const rocksdb::Status status = rocksdb::DB::OpenForReadOnly(options, directory_, &index);
  instance_.reset(index);
  return status;
}

rocksdb::Status RecordIndex::repair_files() {
  return rocksdb::RepairDB(directory_, make_index_options(environment_));
}

rocksdb::Status RecordIndex::run_change(const std::function<rocksdb::Status()>& change) {
  const std::lock_guard lock(change_mutex_);
  const rocksdb::Status status = failure_latch_->record_status({});
  return status.ok() ? failure_latch_->record_status(change()) : status;
}

rocksdb::Status RecordIndex::purge_records(uint64_t free_bytes, std::atomic<bool>& is_canceled) {
  return purger_->purge_records(*instance_, std::bind_front(&RecordIndex::run_change, this),
                                free_bytes, is_canceled);
}

}  // namespace cuckoo::store
