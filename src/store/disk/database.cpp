#include "store/disk/database.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/write_batch_with_index.h>

#include "base/log.h"
#include "store/disk/erasure_plan.h"
#include "store/disk/log_scrub.h"
#include "store/disk/reverse_index.h"
#include "store/replica/take_table.h"

namespace cuckoo::store {
namespace {

// The database's own keys start with a byte that sorts after all of the caller's.

/// The extent of the newest commit in the segment log.
constexpr std::string_view kLogTailKey = "~t";
/// Exists from a purge_user_records() until its compaction. Each commit gives it another value.
constexpr std::string_view kPurgeKey = "~p";
/// The range of the take states and the user indexes.
constexpr std::string_view kFirstUserRecordKey = "t";
constexpr std::string_view kEndUserRecordKey = "w";
/// What a purge needs besides a copy of that range: the tables that overlap its ends, and a flush.
constexpr uint64_t kPurgeSlackBytes = 256 << 20;
constexpr size_t kMaxCachedRecords = 65'536;
constexpr Duration kFlushInterval = 30s;

/// Replaces RocksDB's LOG file, whose second failed write aborts RocksDB 7.8.3 on an assertion.
class IndexLogger final : public rocksdb::Logger {
 public:
  IndexLogger() : Logger(rocksdb::WARN_LEVEL) {}

  using Logger::Logv;
  void LogHeader(const char*, va_list) override {}
  __attribute__((format(printf, 2, 0))) void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> text{};
    std::ignore = std::vsnprintf(text.data(), text.size(), format, arguments);
    log_warning("RocksDB: {}", text.data());
  }
};

rocksdb::Options make_index_options(rocksdb::Env& environment) {
  rocksdb::BlockBasedTableOptions table_options;
  // Index and filter partitions share this cache, so memory does not grow with the number of takes.
  // It is small because the page cache has the same blocks.
  table_options.block_cache = rocksdb::NewLRUCache(256 << 10, 0);
  table_options.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table_options.partition_filters = true;
  table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  options.env = &environment;
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;
  options.write_buffer_size = 16 << 20;
  options.max_bytes_for_level_base = 64 << 20;
  // Each new blob is inserted right after its take's previous one.
  options.allow_concurrent_memtable_write = false;
  options.memtable_insert_with_hint_prefix_extractor.reset(
      rocksdb::NewFixedPrefixTransform(kTakePrefixBytes));
  options.level_compaction_dynamic_level_bytes = true;
  options.max_open_files = 256;
  options.allow_fallocate = false;
  // The manifest quotes the first and last key of each table, so it must not keep deleted ones.
  options.max_manifest_file_size = 0;
  options.info_log = std::make_shared<IndexLogger>();
  return options;
}

rocksdb::ReadOptions make_scan_options() {
  rocksdb::ReadOptions options;
  // The index has no range deletions. In RocksDB 7.8.3 the code that handles them drops the error
  // of a table's first block, and the scan skips the rest of that level.
  options.ignore_range_deletions = true;
  return options;
}

rocksdb::Status sync_directory(rocksdb::Env& environment, const std::filesystem::path& path) {
  std::unique_ptr<rocksdb::Directory> directory;
  const rocksdb::Status status = environment.NewDirectory(path, &directory);
  return status.ok() ? directory->Fsync() : status;
}

std::optional<Extent> read_log_tail(DiskReader& reader) {
  return parse_extent(reader.read_record(kLogTailKey).value_or(""));
}

}  // namespace

/// Keeps the index's first error, and stops RocksDB from resuming after it. RocksDB 7.8.3 can
/// otherwise append to the log file that failed, and abort on an assertion.
class Database::FailureLatch final : public rocksdb::EventListener {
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

class Database::Transaction final : public DiskTransaction {
 public:
  /// `cache` is null for a read job.
  Transaction(Database& database, RecordCache* cache)
      : database_(database), index_(*database.index_), cache_(cache), log_reader_(database.log_) {}

  std::optional<std::string> read_record(std::string_view key) override {
    if (!is_cached(key)) return read_value(key);
    if (const auto entry = cache_->find(std::string(key)); entry != cache_->end())
      return entry->second;
    std::optional<std::string> value = read_value(key);
    if (cache_->size() == kMaxCachedRecords) cache_->clear();
    if (value) cache_->emplace(key, *value);
    return value;
  }

  bool read_blob_into(std::string_view key, std::string& output) override {
    const size_t initial_size = output.size();
    while (true) {
      const std::optional<Extent> extent = find_extent(key);
      if (!extent) return false;
      if (const auto bytes =
              has_blobs_ ? database_.log_.find_buffered_blob(*extent) : std::nullopt) {
        output += *bytes;
        return true;
      }
      record_status(log_reader_.read_extent(*extent, output));
      if (erasure_count_ == database_.erasure_count_)
        return output.size() == initial_size + extent->size;
      output.resize(initial_size);
      cursor_.reset();
    }
  }

  [[nodiscard]] size_t get_read_error_count() const override {
    return log_reader_.get_error_count();
  }

  void scan_keys(std::string_view first_key, std::string_view end_key,
                 const Visitor& visitor) override {
    const rocksdb::Slice upper_bound = end_key;
    rocksdb::ReadOptions options = make_scan_options();
    options.iterate_upper_bound = &upper_bound;
    std::unique_ptr<rocksdb::Iterator> entry(index_.NewIterator(options));
    if (has_writes_between(first_key, end_key))
      entry.reset(batch_.NewIteratorWithBase(entry.release()));
    entry->Seek(first_key);
    while (entry->Valid() && entry->key().ToStringView() < end_key &&
           visitor(entry->key().ToStringView(), entry->value().ToStringView())) {
      entry->Next();
    }
    record_status(entry->status());
  }

  ScrubStep scrub_blobs(std::string_view cursor, const Visitor& is_intact) override {
    return scrub_log(*this, database_.log_, read_log_tail(*this).value_or(Extent()), cursor,
                     is_intact);
  }

  /// A step covers one segment, and a cursor is the position after it.
  ScrubStep find_truncated_blobs(std::string_view cursor) override {
    const std::unique_ptr<rocksdb::Iterator> entry(index_.NewIterator(make_scan_options()));
    const auto get_extent = [&] {
      record_status(entry->status());
      return entry->Valid() ? parse_reverse_index_key(entry->key().ToStringView()) : std::nullopt;
    };
    entry->Seek(make_reverse_index_key(parse_extent(cursor).value_or(Extent())));
    const std::optional<Extent> first = get_extent();
    if (!first) return {};
    const uint64_t segment_id = first->segment_id;
    const uint32_t file_size = database_.log_.get_file_size(segment_id);
    entry->SeekForPrev(make_reverse_index_key({segment_id, file_size}));
    const std::optional<Extent> last = get_extent();
    const uint32_t offset = last && last->segment_id == segment_id ? last->offset : 0;
    return list_truncated_blobs(*this, database_.log_, {segment_id, offset});
  }

  void write_record(std::string_view key, std::string_view value) override {
    if (is_cached(key)) cache_->erase(std::string(key));
    record_status(batch_.Put(key, value));
  }
  void delete_record(std::string_view key) override {
    if (is_cached(key)) cache_->erase(std::string(key));
    record_status(batch_.Delete(key));
  }

  void purge_user_records() override {
    write_record(kPurgeKey, std::to_string(index_.GetLatestSequenceNumber()));
  }

  void write_blob(std::string_view key, std::string_view bytes) override {
    vacate_key(key);
    const Extent extent = database_.log_.append_blob(bytes);
    write_record(key, encode_extent(extent));
    reverse_index_.add_blob(key, extent);
    has_blobs_ = true;
  }

  void delete_blob(std::string_view key) override { try_delete_blob(key); }

  [[nodiscard]] bool has_writes() const override {
    return batch_.GetDataSize() > empty_batch_size_;
  }

  [[nodiscard]] const rocksdb::Status& get_status() const { return status_; }

  /// Blobs are synced first, so the index never refers to bytes that a power loss can take away.
  rocksdb::Status commit_writes() {
    if (status_.ok() && has_blobs_) {
      reverse_index_.flush_record();
      write_record(kLogTailKey, encode_extent(database_.log_.get_unsynced_extent()));
      record_status(database_.log_.sync_blobs());
    }
    if (!status_.ok() || !has_writes()) return status_;
    rocksdb::WriteOptions options;
    options.sync = true;
    return database_.change_index([&] { return index_.Write(options, batch_.GetWriteBatch()); });
  }

 private:
  [[nodiscard]] bool is_cached(std::string_view key) const {
    return cache_ != nullptr && key.size() == kTakePrefixBytes;
  }

  bool has_writes_between(std::string_view first_key, std::string_view end_key) {
    const std::unique_ptr<rocksdb::WBWIIterator> write(batch_.NewIterator());
    write->Seek(first_key);
    return write->Valid() && write->Entry().key.ToStringView() < end_key;
  }

  bool try_delete_blob(std::string_view key) {
    const std::optional<Extent> extent = find_extent(key);
    if (!extent) return false;
    write_record(make_dead_extent_key(*extent), "");
    delete_record(key);
    return true;
  }

  /// Deletes the blob that has `key`, if there is one, and takes `key` out of its take's gap.
  void vacate_key(std::string_view key) {
    const std::string_view prefix = key.substr(0, kTakePrefixBytes);
    const std::string_view rest = key.substr(prefix.size());
    KeyGap& gap = database_.key_gaps_[std::string(prefix)];
    if (rest <= std::string_view(gap.previous) || rest >= std::string_view(gap.next)) {
      if (try_delete_blob(key)) return;
      const std::string end_key = get_prefix_end(prefix);
      gap.next.assign(std::string_view(end_key).substr(prefix.size()));
      scan_keys(key, end_key, [&](std::string_view next_key, std::string_view) {
        gap.next.assign(next_key.substr(prefix.size()));
        return false;
      });
    }
    gap.previous.assign(rest);
  }

  /// Read jobs read a take's chunks in key order, so stepping a cursor beats a search for each.
  std::optional<Extent> find_extent(std::string_view key) {
    if (!cursor_) erasure_count_ = database_.erasure_count_;
    if (cache_ != nullptr) return parse_extent(read_value(key).value_or(""));
    if (!cursor_) cursor_.reset(index_.NewIterator(make_scan_options()));
    const auto is_at_key = [&] { return cursor_->Valid() && cursor_->key() == key; };
    if (cursor_->Valid()) cursor_->Next();
    if (!is_at_key()) cursor_->Seek(key);
    record_status(cursor_->status());
    return is_at_key() ? parse_extent(cursor_->value().ToStringView()) : std::nullopt;
  }

  std::optional<std::string> read_value(std::string_view key) {
    std::string value;
    const rocksdb::Status status = batch_.GetFromBatchAndDB(&index_, {}, key, &value);
    if (status.ok()) return value;
    if (!status.IsNotFound()) record_status(status);
    return std::nullopt;
  }

  void record_status(const rocksdb::Status& status) {
    if (status_.ok()) status_ = status;
  }

  Database& database_;
  rocksdb::DB& index_;
  RecordCache* cache_;
  SegmentLog::Reader log_reader_;
  rocksdb::WriteBatchWithIndex batch_{rocksdb::BytewiseComparator(), 0, true};
  const size_t empty_batch_size_ = batch_.GetDataSize();
  ReverseIndexWriter reverse_index_{*this};
  std::unique_ptr<rocksdb::Iterator> cursor_;
  /// Database::erasure_count_ before the last extent was looked up.
  uint64_t erasure_count_ = 0;
  bool has_blobs_ = false;
  rocksdb::Status status_;
};

Database::Database(const std::filesystem::path& directory, rocksdb::Env& environment)
    : directory_(directory), environment_(environment), log_(directory / "segments", environment) {}

rocksdb::Status Database::open_index(rocksdb::WALRecoveryMode recovery_mode) {
  rocksdb::Options options = make_index_options(environment_);
  options.wal_recovery_mode = recovery_mode;
  failure_latch_ = std::make_shared<FailureLatch>();
  options.listeners.push_back(failure_latch_);
  log_gap_filter_.prepare_replay(options, directory_ / "index");
  options.wal_filter = &log_gap_filter_;
  rocksdb::DB* index = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(options, directory_ / "index", &index);
  index_.reset(index);
  return status;
}

rocksdb::Status Database::open_files_read_only() {
  rocksdb::Options options = make_index_options(environment_);
  options.create_if_missing = false;
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kTolerateCorruptedTailRecords;
  log_gap_filter_.prepare_replay(options, directory_ / "index");
  options.wal_filter = &log_gap_filter_;
  rocksdb::DB* index = nullptr;
  const rocksdb::Status status =
      rocksdb::DB::OpenForReadOnly(options, directory_ / "index", &index);
  index_.reset(index);
  return status;
}

rocksdb::Status Database::change_index(const std::function<rocksdb::Status()>& change) {
  const std::lock_guard lock(change_mutex_);
  const rocksdb::Status status = failure_latch_->record_status({});
  return status.ok() ? failure_latch_->record_status(change()) : status;
}

rocksdb::Status Database::open_files() {
  next_flush_time_ = std::chrono::steady_clock::now() + kFlushInterval;
  rocksdb::Status status = environment_.CreateDirIfMissing(directory_);
  if (status.ok()) status = environment_.CreateDirIfMissing(directory_ / "index");
  // RocksDB would create an empty index.
  if (status.ok() && environment_.FileExists(directory_ / "index/CURRENT").IsNotFound() &&
      log_.has_files())
    return rocksdb::Status::Corruption("the segments have no index");
  // The default mode silently drops every write from a corrupt log record on.
  if (status.ok()) status = open_index(rocksdb::WALRecoveryMode::kTolerateCorruptedTailRecords);
  has_lost_writes_ = status.IsCorruption();
  if (has_lost_writes_) status = open_index(rocksdb::WALRecoveryMode::kPointInTimeRecovery);
  has_lost_writes_ |= log_gap_filter_.has_gap();
  std::optional<Extent> tail;
  const auto read_tail = [&](DiskReader& reader) { tail = read_log_tail(reader); };
  if (status.ok()) status = run_read(read_tail);
  if (status.ok()) status = log_.recover_log(tail);
  if (status.ok()) status = sync_directory(environment_, directory_);
  if (status.ok()) status = sync_directory(environment_, directory_.parent_path());
  return status;
}

rocksdb::Status Database::flush_if_due() {
  const Time now = std::chrono::steady_clock::now();
  if (now < next_flush_time_ && key_gaps_.size() < kMaxCachedRecords) return {};
  next_flush_time_ = now + kFlushInterval;
  record_cache_.clear();
  key_gaps_.clear();
  rocksdb::FlushOptions options;
  options.wait = false;
  options.allow_write_stall = true;
  return change_index([&] {
    const rocksdb::Status status = index_->Flush(options);
    // TryAgain means that earlier flushes are still waiting for a slow disk.
    return status.IsTryAgain() ? rocksdb::Status() : status;
  });
}

rocksdb::Status Database::run_write(const ChunkStore::WriteJob& job) {
  if (rocksdb::Status status = flush_if_due(); !status.ok()) return status;
  Transaction transaction(*this, &record_cache_);
  job(transaction);
  return transaction.commit_writes();
}

rocksdb::Status Database::run_read(const ChunkStore::ReadJob& job) {
  Transaction transaction(*this, nullptr);
  job(transaction);
  return transaction.get_status();
}

Result<bool> Database::erase_dead_extents(uint64_t free_bytes) {
  if (compactor_.is_running()) return false;
  const Extent first = std::exchange(erasure_cursor_, {});
  std::optional<ErasurePlan> plan;
  rocksdb::Status status = run_read([&](DiskReader& reader) {
    plan = plan_erasure(reader, first, log_.get_active_segment_id());
  });
  if (!status.ok()) return to_error(status);
  // A scan that continued from the cursor has not seen the extents before it.
  if (!plan) return first != Extent();
  const uint64_t segment_id = plan->dead_extents[0].segment_id;
  if (plan->prefers_compaction && compactor_.try_start(segment_id, free_bytes)) {
    erasure_cursor_ = {segment_id};
    return false;
  }
  erasure_cursor_ = plan->dead_extents.back();
  ++erasure_count_;
  const Result<Erasure> erasure = log_.erase_extents(plan->holes);
  if (!erasure) return erasure.error();
  rocksdb::WriteBatch batch;
  for (const Extent& extent : plan->dead_extents) batch.Delete(make_dead_extent_key(extent));
  // Otherwise find_truncated_blobs() would look up every blob of each deleted file.
  for (const std::string& key : plan->obsolete_keys) batch.Delete(key);
  status = run_read([&](DiskReader& reader) { record_fragmentation(reader, *erasure, batch); });
  if (status.ok()) status = change_index([&] { return index_->Write({}, &batch); });
  if (!status.ok()) return to_error(status);
  return true;
}

rocksdb::Status Database::purge_user_records(uint64_t free_bytes, std::atomic<bool>& is_canceled) {
  std::string request;
  rocksdb::Status status = index_->Get({}, kPurgeKey, &request);
  if (!status.ok()) return status.IsNotFound() ? rocksdb::Status() : status;
  const rocksdb::Range range(kFirstUserRecordKey, kEndUserRecordKey);
  uint64_t range_bytes = 0;
  status = index_->GetApproximateSizes(&range, 1, &range_bytes);
  if (!status.ok() || free_bytes < range_bytes + kPurgeSlackBytes) return status;
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.allow_write_stall = true;
  options.canceled = &is_canceled;
  // A table that only moves to the last level keeps the keys of its deleted records.
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
  // This also deletes the write-ahead logs, which CompactRange() may leave.
  status = index_->Flush({});
  if (status.ok()) status = index_->CompactRange(options, &range.start, &range.limit);
  if (!status.ok()) return status;
  status = change_index([&] {
    std::string newest_request;
    const rocksdb::Status read_status = index_->Get({}, kPurgeKey, &newest_request);
    return read_status.ok() && newest_request == request ? index_->Delete({}, kPurgeKey)
                                                         : read_status;
  });
  // The index's manifest lists the compaction's input tables until the next change.
  return status.ok() ? index_->Flush({}) : status;
}

ChunkStore::WriteJob Database::plan_compaction_step(uint64_t free_bytes) {
  ChunkStore::WriteJob job;
  const rocksdb::Status status =
      run_read([&](DiskReader& reader) { job = compactor_.plan_step(reader, free_bytes); });
  return status.ok() ? std::move(job) : nullptr;
}

Error to_error(const rocksdb::Status& status) {
  return {ErrorCode::kUnavailable, "the store's disk failed: " + status.ToString()};
}

}  // namespace cuckoo::store
