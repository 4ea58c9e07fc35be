#include "store/disk/disk_job.h"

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

/// One job's view of the files, with its writes until they are committed.
class JobTransaction final : public DiskTransaction {
 public:
  /// `cache` is null for a read job.
  JobTransaction(const JobFiles& files, WriteCache* cache)
      : files_(files), index_(files.index.get_instance()), cache_(cache), log_reader_(files.log) {}

  std::optional<std::string> read_record(std::string_view key) override {
    if (!is_cached(key)) return read_value(key);
    if (const auto entry = cache_->records.find(std::string(key)); entry != cache_->records.end())
      return entry->second;
    std::optional<std::string> value = read_value(key);
    if (cache_->records.size() == WriteCache::kMaxEntryCount) cache_->records.clear();
    if (value) cache_->records.emplace(key, *value);
    return value;
  }

  bool read_blob_into(std::string_view key, std::string& output) override {
    const size_t initial_size = output.size();
    while (true) {
      const std::optional<Extent> extent = find_extent(key);
      if (!extent) return false;
      if (const auto bytes = has_blobs_ ? files_.log.find_buffered_blob(*extent) : std::nullopt) {
        output += *bytes;
        return true;
      }
      record_status(log_reader_.read_extent(*extent, output));
      if (erasure_count_ == files_.erasure_count)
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
    return scrub_log(*this, files_.log, read_log_tail(*this).value_or(Extent()), cursor, is_intact);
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
    const uint32_t file_size = files_.log.get_file_size(segment_id);
    entry->SeekForPrev(make_reverse_index_key({segment_id, file_size}));
    const std::optional<Extent> last = get_extent();
    const uint32_t offset = last && last->segment_id == segment_id ? last->offset : 0;
    return list_truncated_blobs(*this, files_.log, {segment_id, offset});
  }

  void write_record(std::string_view key, std::string_view value) override {
    if (is_cached(key)) cache_->records.erase(std::string(key));
    writes_.set_value(key, value);
  }
  void delete_record(std::string_view key) override {
    if (is_cached(key)) cache_->records.erase(std::string(key));
    writes_.set_value(key, std::nullopt);
  }

  void purge_records(std::string_view prefix) override {
    write_record(make_purge_request_key(prefix), std::to_string(index_.GetLatestSequenceNumber()));
  }

  void write_blob(std::string_view key, std::string_view bytes) override {
    vacate_key(key);
    const Extent extent = files_.log.append_blob(bytes);
    write_record(key, encode_extent(extent));
    reverse_index_.add_blob(key, extent);
    has_blobs_ = true;
  }

  void delete_blob(std::string_view key) override { try_delete_blob(key); }

  void retire_blob(std::string_view key) override {
    const std::optional<Extent> extent = find_extent(key);
    if (!extent) return;
    write_retirement_mark(*this, {extent->segment_id, files_.environment.NowMicros()});
    delete_record(key);
  }

  [[nodiscard]] bool has_writes() const override { return !writes_.is_empty(); }

  [[nodiscard]] const rocksdb::Status& get_status() const { return status_; }

  /// Blobs are synced first, so the index never refers to bytes that a power loss can take away.
  rocksdb::Status commit_writes() {
    if (status_.ok() && has_blobs_) {
      reverse_index_.flush_record();
      write_record(kLogTailKey, encode_extent(files_.log.get_unsynced_extent()));
      record_status(files_.log.sync_blobs());
    }
    rocksdb::WriteBatch batch;
    record_status(writes_.fill_batch(batch));
    if (!status_.ok() || !has_writes()) return status_;
    rocksdb::WriteOptions options;
    options.sync = true;
    return files_.index.run_change([&] { return index_.Write(options, &batch); });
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
    WriteCache::KeyGap& gap = cache_->key_gaps[std::string(prefix)];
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
    if (!cursor_) erasure_count_ = files_.erasure_count;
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

  const JobFiles& files_;
  rocksdb::DB& index_;
  WriteCache* cache_;
  SegmentLog::Reader log_reader_;
  WriteSet writes_;
  ReverseIndexWriter reverse_index_{*this};
  std::unique_ptr<rocksdb::Iterator> cursor_;
  /// JobFiles::erasure_count before the last extent was looked up.
  uint64_t erasure_count_ = 0;
  bool has_blobs_ = false;
  rocksdb::Status status_;
};

}  // namespace

rocksdb::Status run_write_job(const JobFiles& files, WriteCache& cache,
                              const ChunkStore::WriteJob& job) {
  JobTransaction transaction(files, &cache);
  job(transaction);
  return transaction.commit_writes();
}

rocksdb::Status run_read_job(const JobFiles& files, const ChunkStore::ReadJob& job) {
  JobTransaction transaction(files, nullptr);
  job(transaction);
  return transaction.get_status();
}

rocksdb::Status write_log_tail(rocksdb::DB& index, Extent tail) {
  rocksdb::WriteOptions options;
  options.sync = true;
  return index.Put(options, kLogTailKey, encode_extent(tail));
}

std::optional<Extent> read_log_tail(DiskReader& reader) {
  return parse_extent(reader.read_record(kLogTailKey).value_or(""));
}

}  // namespace cuckoo::store
