#include "store/disk/database.h"

#include <rocksdb/listener.h>

#include "store/disk/erasure_plan.h"
#include "store/disk/index_options.h"
#include "store/disk/log_scrub.h"
#include "store/disk/retired_segments.h"
#include "store/disk/reverse_index.h"
#include "store/disk/write_set.h"
#include "store/replica/take_table.h"

namespace cuckoo::store {
namespace {

// The database's own keys start with a byte that sorts after all of the caller's.

/// The extent of the newest commit in the segment log.
constexpr std::string_view kLogTailKey = "~t";
constexpr size_t kMaxCachedRecords = 65'536;
constexpr Duration kFlushInterval = 30s;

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
    const std::unique_ptr<rocksdb::Iterator> entry(index_.NewIterator(options));
    writes_.scan_keys(*entry, first_key, end_key, visitor);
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
    writes_.set_value(key, value);
  }
  void delete_record(std::string_view key) override {
    if (is_cached(key)) cache_->erase(std::string(key));
    writes_.set_value(key, std::nullopt);
  }

  void purge_records(std::string_view prefix) override {
    write_record(make_purge_request_key(prefix), std::to_string(index_.GetLatestSequenceNumber()));
  }

  void write_blob(std::string_view key, std::string_view bytes) override {
    vacate_key(key);
    const Extent extent = database_.log_.append_blob(bytes);
    write_record(key, encode_extent(extent));
    reverse_index_.add_blob(key, extent);
    has_blobs_ = true;
  }

  void delete_blob(std::string_view key) override { try_delete_blob(key); }

  void retire_blob(std::string_view key) override {
    const std::optional<Extent> extent = find_extent(key);
    if (!extent) return;
    write_retirement_mark(*this, {extent->segment_id, database_.environment_.NowMicros()});
    delete_record(key);
  }

  [[nodiscard]] bool has_writes() const override { return !writes_.is_empty(); }

  [[nodiscard]] const rocksdb::Status& get_status() const { return status_; }

  /// Blobs are synced first, so the index never refers to bytes that a power loss can take away.
  rocksdb::Status commit_writes() {
    if (status_.ok() && has_blobs_) {
      reverse_index_.flush_record();
      write_record(kLogTailKey, encode_extent(database_.log_.get_unsynced_extent()));
      record_status(database_.log_.sync_blobs());
    }
    rocksdb::WriteBatch batch;
    record_status(writes_.fill_batch(batch));
    if (!status_.ok() || !has_writes()) return status_;
    rocksdb::WriteOptions options;
    options.sync = true;
    return database_.change_index([&] { return index_.Write(options, &batch); });
  }

 private:
  [[nodiscard]] bool is_cached(std::string_view key) const {
    return cache_ != nullptr && key.size() == kTakePrefixBytes;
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
    if (const WriteSet::Value* written = writes_.find_value(key))
      return *written ? std::optional<std::string>(**written) : std::nullopt;
    std::string value;
    const rocksdb::Status status = index_.Get({}, key, &value);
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
  WriteSet writes_;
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
  options.compaction_filter_factory = purger_;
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
  if (!plan) return first != Extent() ? true : queue_retired_blobs(free_bytes);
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

Result<bool> Database::queue_retired_blobs(uint64_t free_bytes) {
  std::optional<RetirementMark> mark;
  rocksdb::WriteBatch batch;
  rocksdb::Status status = run_read([&](DiskReader& reader) {
    mark = find_due_mark(reader, environment_.NowMicros(), free_bytes);
    if (mark) queue_dead_blobs(reader, mark->segment_id, batch);
  });
  if (status.ok() && mark) {
    status = change_index([&] {
      const rocksdb::Status read_status =
          run_read([&](DiskReader& reader) { delete_retirement_mark(reader, *mark, batch); });
      return read_status.ok() ? index_->Write({}, &batch) : read_status;
    });
  }
  if (!status.ok()) return to_error(status);
  return mark.has_value();
}

rocksdb::Status Database::purge_records(uint64_t free_bytes, std::atomic<bool>& is_canceled) {
  return purger_->purge_records(*index_, std::bind_front(&Database::change_index, this), free_bytes,
                                is_canceled);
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
