#include "store/disk/log_gap_filter.h"

#include <rocksdb/db.h>

#include <boost/endian/conversion.hpp>

#include "base/bytes.h"

namespace cuckoo::store {
namespace {

class NoReplayFilter final : public rocksdb::WalFilter {
 public:
  WalProcessingOption LogRecord(const rocksdb::WriteBatch&, rocksdb::WriteBatch*,
                                bool*) const override {
    return WalProcessingOption::kStopReplay;
  }
  [[nodiscard]] const char* Name() const override { return "NoReplayFilter"; }
};

}  // namespace

void LogGapFilter::prepare_replay(rocksdb::Options options, const std::string& directory) {
  NoReplayFilter filter;
  options.wal_filter = &filter;
  options.create_if_missing = false;
  rocksdb::DB* opened = nullptr;
  // An index that does not open here is new, or the caller's attempt reports the error.
  const bool is_open = rocksdb::DB::OpenForReadOnly(options, directory, &opened).ok();
  const std::unique_ptr<rocksdb::DB> tables(opened);
  next_sequence_ = is_open ? tables->GetLatestSequenceNumber() + 1 : UINT64_MAX;
}

rocksdb::WalFilter::WalProcessingOption LogGapFilter::LogRecordFound(
    unsigned long long, const std::string&, const rocksdb::WriteBatch& batch, rocksdb::WriteBatch*,
    bool*) {
  // A serialized batch starts with the sequence number of its first entry.
  const uint64_t sequence = boost::endian::load_little_u64(as_byte_span(batch.Data()).data());
  if (sequence > next_sequence_) {
    has_gap_ = true;
    return WalProcessingOption::kStopReplay;
  }
  next_sequence_ = sequence + batch.Count();
  return WalProcessingOption::kContinueProcessing;
}

}  // namespace cuckoo::store
