#pragma once

#include <rocksdb/iterator.h>
#include <rocksdb/write_batch.h>

#include <map>
#include <memory_resource>

#include "store/replica/chunk_store.h"

namespace cuckoo::store {

/// The uncommitted writes of a transaction. Unlike rocksdb::WriteBatchWithIndex, it commits only
/// each key's last write, and in key order (journal/take-store-history.md).
class WriteSet {
 public:
  /// Nothing stands for a deletion.
  using Value = std::optional<std::string_view>;

  void set_value(std::string_view key, Value value);
  /// Returns null if `key` has no write.
  [[nodiscard]] const Value* find_value(std::string_view key) const;
  [[nodiscard]] bool is_empty() const { return writes_.empty(); }

  /// Visits the keys in [first_key, end_key) of `base` with these writes applied. `base` must have
  /// `end_key` as its upper bound.
  void scan_keys(rocksdb::Iterator& base, std::string_view first_key, std::string_view end_key,
                 const DiskReader::Visitor& visitor) const;
  rocksdb::Status fill_batch(rocksdb::WriteBatch& batch) const;

 private:
  std::string_view copy_bytes(std::string_view bytes);

  std::pmr::monotonic_buffer_resource arena_;
  std::pmr::map<std::string_view, Value> writes_{&arena_};
};

}  // namespace cuckoo::store
