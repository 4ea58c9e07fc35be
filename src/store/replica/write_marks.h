#pragma once

#include <map>

#include "store/client/placement.pb.h"
#include "store/replica/chunk_store.h"

namespace cuckoo::store {

/// The number of the last write of each incarnation of a store.
using WriteNumbers = std::map<uint64_t, uint64_t>;

void store_write_mark(DiskTransaction& transaction, uint64_t incarnation, uint64_t write_number);
WriteNumbers read_write_marks(DiskReader& reader);

/// Compares the marks on a store's disk with those that were seen before its restart or reset.
struct WriteMarks {
  WriteNumbers stored;
  WriteNumbers witnessed;
  /// One of `witnessed` is from a node that knows what the store has acknowledged.
  bool has_acknowledged_mark = false;

  void add_witnessed_mark(const pb::WriteMark& mark, bool is_acknowledged);
  [[nodiscard]] bool lacks_write(uint64_t incarnation, uint64_t write_number) const;
  [[nodiscard]] bool is_rolled_back() const;
};

}  // namespace cuckoo::store
