#pragma once

#include <rocksdb/compaction_filter.h>
#include <rocksdb/db.h>

#include <map>
#include <mutex>
#include <optional>

namespace cuckoo::store {

/// By key. Nothing stands for a deleted record.
using RecordValues = std::map<std::string, std::optional<std::string>, std::less<>>;

/// The record that stands for DiskTransaction::purge_records(prefix) until that is carried out.
/// Each commit must give it another value.
std::string make_purge_request_key(std::string_view prefix);
/// True if `index` has a purge request that `free_bytes` is too little for, or cannot be read.
bool is_purge_blocked(rocksdb::DB& index, uint64_t free_bytes);

/// Removes deleted keys and superseded values from the index's files. It rewrites only the tables
/// around the requested prefixes, unless all tables of user records are fewer bytes.
/// See journal/take-store-history.md.
class RecordPurger final : public rocksdb::CompactionFilterFactory {
 public:
  /// Runs its argument while no other change of the index runs.
  using ChangeRunner = std::function<rocksdb::Status(const std::function<rocksdb::Status()>&)>;

  /// This must be the compaction_filter_factory of `index`. Does nothing if `free_bytes` is too
  /// little. Setting `is_canceled` makes it fail early.
  rocksdb::Status purge_records(rocksdb::DB& index, const ChangeRunner& change_index,
                                uint64_t free_bytes, std::atomic<bool>& is_canceled);

  std::unique_ptr<rocksdb::CompactionFilter> CreateCompactionFilter(
      const rocksdb::CompactionFilter::Context& context) override;
  [[nodiscard]] const char* Name() const override { return "RecordPurger"; }

 private:
  class SupersededValueFilter;

  /// The values of some records when a purge began.
  struct CurrentValues {
    /// False after a read error too.
    [[nodiscard]] bool is_unchanged(const std::string& key) const;

    rocksdb::DB& index;
    RecordValues values;
  };

  /// Removes from `requests` those whose record has changed meanwhile.
  rocksdb::Status purge_selectively(rocksdb::DB& index,
                                    std::map<std::string, std::string>& requests,
                                    std::atomic<bool>& is_canceled);
  void set_current_values(std::shared_ptr<const CurrentValues> values);

  std::mutex mutex_;
  std::shared_ptr<const CurrentValues> current_values_;
};

}  // namespace cuckoo::store
