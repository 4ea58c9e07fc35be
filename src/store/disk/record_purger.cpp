#include "store/disk/record_purger.h"

#include <rocksdb/sst_file_reader.h>

#include <set>
#include <thread>

#include "base/time.h"
#include "store/disk/index_options.h"
#include "store/replica/take_table.h"

namespace cuckoo::store {
namespace {

/// Alone, as earlier versions write it, it requests a purge of all user records.
constexpr std::string_view kPurgeRequestPrefix = "~p";
/// Roughly what the selective purge of one prefix rewrites.
constexpr uint64_t kBytesPerPurgeRequest = 8 * kUserRecordTableBytes;
/// What a purge needs besides its copy: the tables that overlap the range's ends, and a flush.
constexpr uint64_t kPurgeSlackBytes = 256 << 20;
constexpr Duration kBusyTableRetryDelay = 50ms;

/// By prefix, the value of its request.
using PurgeRequests = std::map<std::string, std::string>;

rocksdb::Status read_purge_requests(rocksdb::DB& index, PurgeRequests& requests) {
  const std::string end_key = get_prefix_end(kPurgeRequestPrefix);
  const rocksdb::Slice upper_bound = end_key;
  rocksdb::ReadOptions options = make_scan_options();
  options.iterate_upper_bound = &upper_bound;
  const std::unique_ptr<rocksdb::Iterator> entry(index.NewIterator(options));
  for (entry->Seek(kPurgeRequestPrefix); entry->Valid(); entry->Next()) {
    requests.emplace(entry->key().ToStringView().substr(kPurgeRequestPrefix.size()),
                     entry->value().ToStringView());
  }
  return entry->status();
}

rocksdb::Status read_optional_value(rocksdb::DB& index, const std::string& key,
                                    std::optional<std::string>& value) {
  const rocksdb::Status status = index.Get({}, key, &value.emplace());
  if (!status.ok()) value.reset();
  return status.IsNotFound() ? rocksdb::Status() : status;
}

struct PurgeCost {
  uint64_t range_bytes = 0;
  uint64_t selective_bytes = 0;

  [[nodiscard]] bool fits_in(uint64_t free_bytes) const {
    return free_bytes >= std::min(range_bytes, selective_bytes) + kPurgeSlackBytes;
  }
};

rocksdb::Status estimate_purge_cost(rocksdb::DB& index, const PurgeRequests& requests,
                                    PurgeCost& cost) {
  cost.selective_bytes =
      requests.contains("") ? UINT64_MAX : requests.size() * kBytesPerPurgeRequest;
  const rocksdb::Range range(kFirstUserRecordKey, kEndUserRecordKey);
  return index.GetApproximateSizes(&range, 1, &cost.range_bytes);
}

/// Keeps a request that a later commit has repeated.
rocksdb::Status delete_purge_requests(rocksdb::DB& index, const PurgeRequests& requests) {
  PurgeRequests newest_requests;
  const rocksdb::Status status = read_purge_requests(index, newest_requests);
  rocksdb::WriteBatch batch;
  for (const auto& [prefix, value] : requests) {
    if (newest_requests[prefix] == value) batch.Delete(make_purge_request_key(prefix));
  }
  return status.ok() ? index.Write({}, &batch) : status;
}

/// CompactRange() stops at the deepest level that has a key in the range. A tombstone, whose key
/// has the user's hash, then stays for as long as a deeper table spans it.
void extend_to_last_level(rocksdb::DB& index, std::string& first_key, std::string& end_key) {
  std::vector<rocksdb::LiveFileMetaData> tables;
  index.GetLiveFilesMetaData(&tables);
  if (tables.empty()) return;
  const int last_level = std::ranges::max(tables, {}, &rocksdb::LiveFileMetaData::level).level;
  std::set<std::string> boundary_keys;
  for (const rocksdb::LiveFileMetaData& table : tables) {
    if (table.level == last_level) boundary_keys.insert({table.smallestkey, table.largestkey});
  }
  const auto next_key = boundary_keys.lower_bound(first_key);
  if (next_key == boundary_keys.end()) {
    first_key = *boundary_keys.rbegin();
  } else {
    end_key = std::max(end_key, *next_key);
  }
}

rocksdb::Status compact_range(rocksdb::DB& index, std::string first_key, std::string end_key,
                              std::atomic<bool>& is_canceled) {
  extend_to_last_level(index, first_key, end_key);
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.allow_write_stall = true;
  options.canceled = &is_canceled;
  // A table that only moves to the last level keeps the keys of its deleted records.
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
  const rocksdb::Range range(first_key, end_key);
  return index.CompactRange(options, &range.start, &range.limit);
}

struct TableRewrite {
  std::vector<std::string> table_names;
  int output_level = 0;
};

/// True after a read error too.
bool has_other_value(rocksdb::DB& index, const rocksdb::LiveFileMetaData& table,
                     const RecordValues& values) {
  rocksdb::Options options = index.GetOptions();
  // The reader would warn that it has no manifest to check the table against.
  options.info_log = nullptr;
  rocksdb::SstFileReader reader(options);
  if (!reader.Open(table.directory + "/" + table.relative_filename).ok()) return true;
  const std::unique_ptr<rocksdb::Iterator> entry(reader.NewIterator(make_scan_options()));
  return std::any_of(values.lower_bound(table.smallestkey), values.upper_bound(table.largestkey),
                     [&](const auto& record) {
                       entry->Seek(record.first);
                       if (!entry->Valid()) return !entry->status().ok();
                       return entry->key() == record.first &&
                              record.second != entry->value().ToStringView();
                     });
}

/// Selects a table that can have a value from before `sequence` which differs from `values`. Adds
/// those that it finds to have none to `clean_names`.
std::optional<TableRewrite> find_next_rewrite(rocksdb::DB& index, const RecordValues& values,
                                              uint64_t sequence,
                                              std::set<std::string>& clean_names) {
  std::vector<rocksdb::LiveFileMetaData> tables;
  index.GetLiveFilesMetaData(&tables);
  int base_level = index.NumberLevels() - 1;
  TableRewrite first_level;
  std::optional<TableRewrite> rewrite;
  for (const rocksdb::LiveFileMetaData& table : tables) {
    const auto record = values.lower_bound(table.smallestkey);
    bool is_due = record != values.end() && record->first <= table.largestkey &&
                  table.smallest_seqno <= sequence &&
                  !clean_names.contains(table.relative_filename);
    if (is_due && !has_other_value(index, table, values)) {
      clean_names.insert(table.relative_filename);
      is_due = false;
    }
    if (table.level != 0) base_level = std::min(base_level, table.level);
    if (is_due && table.level == 0) first_level.table_names.push_back(table.name);
    if (is_due && !rewrite) rewrite = {{table.name}, table.level};
  }
  // The tables of level 0 overlap, so they cannot be rewritten within their level.
  first_level.output_level = base_level;
  return first_level.table_names.empty() ? rewrite : first_level;
}

/// Passes every superseded version of `values` through the compaction filter.
rocksdb::Status rewrite_tables(rocksdb::DB& index, const RecordValues& values, uint64_t sequence,
                               const std::atomic<bool>& is_canceled) {
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kNoCompression;
  options.output_file_size_limit = index.GetOptions().target_file_size_base;
  std::set<std::string> clean_names;
  std::vector<std::string> invalid_names;
  while (const auto rewrite = find_next_rewrite(index, values, sequence, clean_names)) {
    if (is_canceled) return rocksdb::Status::Incomplete("the purge is canceled");
    std::vector<std::string> paths;
    const rocksdb::Status status =
        index.CompactFiles(options, rewrite->table_names, rewrite->output_level, -1, &paths);
    for (const std::string& path : paths) clean_names.insert(path.substr(path.rfind('/') + 1));
    // A background compaction has replaced a table since it was listed, or is replacing it.
    const bool is_replaced =
        status.IsInvalidArgument() &&
        std::exchange(invalid_names, rewrite->table_names) != rewrite->table_names;
    if (status.IsAborted()) {
      std::this_thread::sleep_for(kBusyTableRetryDelay);
    } else if (!status.ok() && !is_replaced) {
      return status;
    }
  }
  return {};
}

}  // namespace

std::string make_purge_request_key(std::string_view prefix) {
  return std::string(kPurgeRequestPrefix).append(prefix);
}

bool is_purge_blocked(rocksdb::DB& index, uint64_t free_bytes) {
  PurgeRequests requests;
  if (!read_purge_requests(index, requests).ok()) return true;
  PurgeCost cost;
  return !requests.empty() &&
         !(estimate_purge_cost(index, requests, cost).ok() && cost.fits_in(free_bytes));
}

bool RecordPurger::CurrentValues::is_unchanged(const std::string& key) const {
  std::optional<std::string> value;
  return read_optional_value(index, key, value).ok() && value == values.at(key);
}

/// A value that differs from the record's newest one is hidden by that, so it can be removed from
/// its table without a merge of the levels in between.
class RecordPurger::SupersededValueFilter final : public rocksdb::CompactionFilter {
 public:
  explicit SupersededValueFilter(std::shared_ptr<const CurrentValues> current)
      : current_(std::move(current)) {}

  bool Filter(int, const rocksdb::Slice& key, const rocksdb::Slice& value, std::string*,
              bool*) const override {
    const auto entry = current_->values.find(key.ToStringView());
    return entry != current_->values.end() && entry->second != value.ToStringView() &&
           current_->is_unchanged(entry->first);
  }
  [[nodiscard]] const char* Name() const override { return "SupersededValueFilter"; }

 private:
  const std::shared_ptr<const CurrentValues> current_;
};

std::unique_ptr<rocksdb::CompactionFilter> RecordPurger::CreateCompactionFilter(
    const rocksdb::CompactionFilter::Context& context) {
  const std::lock_guard lock(mutex_);
  if (!current_values_ || !context.is_manual_compaction) return nullptr;
  return std::make_unique<SupersededValueFilter>(current_values_);
}

void RecordPurger::set_current_values(std::shared_ptr<const CurrentValues> values) {
  const std::lock_guard lock(mutex_);
  current_values_ = std::move(values);
}

rocksdb::Status RecordPurger::purge_selectively(rocksdb::DB& index, PurgeRequests& requests,
                                                std::atomic<bool>& is_canceled) {
  const auto current = std::make_shared<CurrentValues>(CurrentValues{index});
  rocksdb::Status status;
  for (const auto& [prefix, value] : requests) {
    if (!status.ok() || prefix.size() != kTakePrefixBytes) continue;
    status = read_optional_value(index, prefix, current->values[prefix]);
  }
  const uint64_t sequence = index.GetLatestSequenceNumber();
  // This also deletes the write-ahead logs.
  if (status.ok()) status = index.Flush({});
  set_current_values(current);
  if (status.ok()) status = rewrite_tables(index, current->values, sequence, is_canceled);
  set_current_values(nullptr);
  for (const auto& [prefix, value] : requests) {
    if (status.ok() && !current->values.contains(prefix))
      status = compact_range(index, prefix, get_prefix_end(prefix), is_canceled);
  }
  for (const auto& [key, value] : current->values) {
    if (!current->is_unchanged(key)) requests.erase(key);
  }
  return status;
}

rocksdb::Status RecordPurger::purge_records(rocksdb::DB& index, const ChangeRunner& change_index,
                                            uint64_t free_bytes, std::atomic<bool>& is_canceled) {
  PurgeRequests requests;
  rocksdb::Status status = read_purge_requests(index, requests);
  if (!status.ok() || requests.empty()) return status;
  PurgeCost cost;
  status = estimate_purge_cost(index, requests, cost);
  if (!status.ok() || !cost.fits_in(free_bytes)) return status;
  if (cost.selective_bytes < cost.range_bytes) {
    status = purge_selectively(index, requests, is_canceled);
  } else {
    // This also deletes the write-ahead logs, which CompactRange() may leave.
    status = index.Flush({});
    if (status.ok())
      status = compact_range(index, std::string(kFirstUserRecordKey),
                             std::string(kEndUserRecordKey), is_canceled);
  }
  if (status.ok()) status = change_index([&] { return delete_purge_requests(index, requests); });
  // The index's manifest lists the compaction's input tables until the next change.
  return status.ok() ? index.Flush({}) : status;
}

}  // namespace cuckoo::store
