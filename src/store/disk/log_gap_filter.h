#pragma once

#include <rocksdb/options.h>
#include <rocksdb/wal_filter.h>

namespace cuckoo::store {

/// Ends the replay of the index's write-ahead logs at a gap in their sequence numbers, which
/// RocksDB accepts. A backup that is unpacked over newer files leaves one, and the writes after it
/// would restore later writes without the earlier ones that they build on.
class LogGapFilter final : public rocksdb::WalFilter {
 public:
  /// Prepares for one replay of the index in `directory`.
  void prepare_replay(rocksdb::Options options, const std::string& directory);
  /// True if any replay has found a gap.
  [[nodiscard]] bool has_gap() const { return has_gap_; }

  WalProcessingOption LogRecordFound(unsigned long long log_number,
                                     const std::string& log_file_name,
                                     const rocksdb::WriteBatch& batch,
                                     rocksdb::WriteBatch* new_batch,
                                     bool* is_batch_changed) override;
  [[nodiscard]] const char* Name() const override { return "LogGapFilter"; }

 private:
  uint64_t next_sequence_ = UINT64_MAX;
  bool has_gap_ = false;
};

}  // namespace cuckoo::store
