#include "store_disk/database.h"

#include <rocksdb/cache.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/write_batch_with_index.h>

namespace cuckoo::store {

/// A blob is an empty record, which scans find, and a value in the column family "blobs".
class Database::Transaction final : public DiskTransaction {
 public:
  explicit Transaction(Database& database)
      : index_(*database.index_), blobs_(database.families_[1]) {}

  std::optional<std::string> read_record(std::string_view key) override {
    return read_value(index_.DefaultColumnFamily(), key);
  }
  std::optional<std::string> read_blob(std::string_view key) override {
    return read_value(blobs_, key);
  }

  void scan_keys(std::string_view first_key, std::string_view end_key,
                 const Visitor& visitor) override {
    const rocksdb::Slice upper_bound = end_key;
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &upper_bound;
    const std::unique_ptr<rocksdb::Iterator> entry(
        batch_.NewIteratorWithBase(index_.NewIterator(options)));
    entry->Seek(first_key);
    while (entry->Valid() && entry->key().ToStringView() < end_key &&
           visitor(entry->key().ToStringView(), entry->value().ToStringView())) {
      entry->Next();
    }
    record_status(entry->status());
  }

  void write_record(std::string_view key, std::string_view value) override {
    record_status(batch_.Put(key, value));
  }
  void delete_record(std::string_view key) override { record_status(batch_.Delete(key)); }
  void write_blob(std::string_view key, std::string_view bytes) override {
    write_record(key, "");
    record_status(batch_.Put(blobs_, key, bytes));
  }
  void delete_blob(std::string_view key) override {
    delete_record(key);
    record_status(batch_.Delete(blobs_, key));
  }

  rocksdb::Status commit_writes() {
    if (!status_.ok() || batch_.GetWriteBatch()->Count() == 0) return status_;
    rocksdb::WriteOptions options;
    options.sync = true;
    return index_.Write(options, batch_.GetWriteBatch());
  }

 private:
  std::optional<std::string> read_value(rocksdb::ColumnFamilyHandle* family, std::string_view key) {
    std::string value;
    const rocksdb::Status status = batch_.GetFromBatchAndDB(&index_, {}, family, key, &value);
    if (status.ok()) return value;
    if (!status.IsNotFound()) record_status(status);
    return std::nullopt;
  }

  void record_status(const rocksdb::Status& status) {
    if (status_.ok()) status_ = status;
  }

  rocksdb::DB& index_;
  rocksdb::ColumnFamilyHandle* blobs_;
  rocksdb::WriteBatchWithIndex batch_{rocksdb::BytewiseComparator(), 0, true};
  rocksdb::Status status_;
};

Database::~Database() {
  for (rocksdb::ColumnFamilyHandle* family : families_) index_->DestroyColumnFamilyHandle(family);
}

rocksdb::Status Database::open_files(const std::filesystem::path& directory,
                                     rocksdb::Env& environment) {
  rocksdb::Options options;
  options.env = &environment;
  options.create_if_missing = true;
  options.create_missing_column_families = true;
  options.compression = rocksdb::kNoCompression;
  options.max_total_wal_size = 512 << 20;
  rocksdb::ColumnFamilyOptions blob_options(options);
  blob_options.enable_blob_files = true;
  blob_options.max_write_buffer_number = 4;
  rocksdb::DB* index = nullptr;
  rocksdb::Status status = rocksdb::DB::Open(
      options, directory, {{"default", options}, {"blobs", blob_options}}, &families_, &index);
  index_.reset(index);
  return status;
}

rocksdb::Status Database::run_write(const ChunkStore::WriteJob& job) {
  Transaction transaction(*this);
  job(transaction);
  return transaction.commit_writes();
}

rocksdb::Status Database::run_read(const ChunkStore::ReadJob& job) { return run_write(job); }

}  // namespace cuckoo::store
