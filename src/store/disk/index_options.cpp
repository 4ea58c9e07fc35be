#include "store/disk/index_options.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/sst_partitioner.h>
#include <rocksdb/table.h>

#include "base/log.h"
#include "store/replica/take_table.h"

namespace cuckoo::store {
namespace {

/// A table with more tombstones in the ranges that are polled is compacted.
constexpr size_t kMaxPolledTombstones = 8192;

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

/// Maps the key of a blob to that of its take.
class BlobTakeTransform final : public rocksdb::SliceTransform {
 public:
  [[nodiscard]] rocksdb::Slice Transform(const rocksdb::Slice& key) const override {
    return {key.data(), kTakePrefixBytes};
  }
  [[nodiscard]] bool InDomain(const rocksdb::Slice& key) const override {
    return key.size() >= kTakePrefixBytes && key[0] == static_cast<char>(TakeIndex::kBlobs);
  }
  [[nodiscard]] const char* Name() const override { return "BlobTakeTransform"; }
};

bool is_user_record(std::string_view key) {
  return key >= kFirstUserRecordKey && key < kEndUserRecordKey;
}

/// Gives each kind of user record its own tables of kUserRecordTableBytes.
class UserRecordPartitioner final : public rocksdb::SstPartitioner {
 public:
  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    const std::string_view previous_tag = request.prev_user_key->ToStringView().substr(0, 1);
    const std::string_view tag = request.current_user_key->ToStringView().substr(0, 1);
    const bool is_boundary =
        previous_tag != tag || request.current_output_file_size >= kUserRecordTableBytes;
    return is_boundary && (is_user_record(previous_tag) || is_user_record(tag))
               ? rocksdb::kRequired
               : rocksdb::kNotRequired;
  }
  bool CanDoTrivialMove(const rocksdb::Slice& first_key, const rocksdb::Slice& last_key) override {
    return first_key.ToStringView() >= kFirstUserRecordKey ||
           last_key.ToStringView() < kFirstUserRecordKey;
  }
  [[nodiscard]] const char* Name() const override { return "UserRecordPartitioner"; }
};

class UserRecordPartitionerFactory final : public rocksdb::SstPartitionerFactory {
 public:
  [[nodiscard]] std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context&) const override {
    return std::make_unique<UserRecordPartitioner>();
  }
  [[nodiscard]] const char* Name() const override { return "UserRecordPartitionerFactory"; }
};

/// Each poll of a work queue steps over the queue's tombstones, which an idle index would keep
/// forever. Blobs and user indexes are not polled, and are too large to compact as eagerly.
class TombstoneCounter final : public rocksdb::TablePropertiesCollector {
 public:
  explicit TombstoneCounter(int level) : level_(level) {}

  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice&,
                             rocksdb::EntryType type, rocksdb::SequenceNumber, uint64_t) override {
    const std::string_view name = key.ToStringView();
    if (type == rocksdb::kEntryDelete && !name.starts_with(static_cast<char>(TakeIndex::kBlobs)) &&
        (!is_user_record(name) || name.starts_with(static_cast<char>(TakeIndex::kStates))))
      ++tombstone_count_;
    return {};
  }
  [[nodiscard]] bool NeedCompact() const override {
    // Level 0 is compacted after a few periodic flushes anyway.
    return level_ != 0 && tombstone_count_ > kMaxPolledTombstones;
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties*) override { return {}; }
  [[nodiscard]] rocksdb::UserCollectedProperties GetReadableProperties() const override {
    return {};
  }
  [[nodiscard]] const char* Name() const override { return "TombstoneCounter"; }

 private:
  const int level_;
  size_t tombstone_count_ = 0;
};

class TombstoneCounterFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context context) override {
    return new TombstoneCounter(context.level_at_creation);
  }
  [[nodiscard]] const char* Name() const override { return "TombstoneCounterFactory"; }
};

}  // namespace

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
  options.memtable_insert_with_hint_prefix_extractor = std::make_shared<BlobTakeTransform>();
  options.level_compaction_dynamic_level_bytes = true;
  options.max_open_files = 256;
  options.allow_fallocate = false;
  // The manifest quotes the first and last key of each table, so it must not keep deleted ones.
  options.max_manifest_file_size = 0;
  options.sst_partitioner_factory = std::make_shared<UserRecordPartitionerFactory>();
  options.table_properties_collector_factories.push_back(
      std::make_shared<TombstoneCounterFactory>());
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

}  // namespace cuckoo::store
