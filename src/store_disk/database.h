#pragma once

#include <rocksdb/db.h>

#include <filesystem>

#include "store_node/chunk_store.h"

namespace cuckoo::store {

/// The files of a ChunkStore. Calls block. One thread writes while any number read. After a failure
/// the database must be opened again.
class Database {
 public:
  ~Database();

  rocksdb::Status open_files(const std::filesystem::path& directory, rocksdb::Env& environment);
  rocksdb::Status run_write(const ChunkStore::WriteJob& job);
  rocksdb::Status run_read(const ChunkStore::ReadJob& job);

 private:
  class Transaction;

  std::unique_ptr<rocksdb::DB> index_;
  std::vector<rocksdb::ColumnFamilyHandle*> families_;
};

}  // namespace cuckoo::store
