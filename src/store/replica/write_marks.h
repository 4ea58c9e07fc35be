#pragma once

#include <map>

#include "store/client/placement.pb.h"
#include "store/replica/chunk_store.h"

namespace cuckoo::store {

/// The number of the last write of each incarnation of a store.
using WriteNumbers = std::map<uint64_t, uint64_t>;

void store_write_mark(DiskTransaction& transaction, uint64_t incarnation, uint64_t write_number);
/// Returns 0 if the disk has no write of `incarnation`.
uint64_t read_write_number(DiskReader& reader, uint64_t incarnation);
WriteNumbers read_write_marks(DiskReader& reader);

/// Compares the marks on a store's disk with those that were seen before its restart or reset.
struct WriteMarks {
  struct WitnessedMark {
    pb::WriteMark mark;
    /// Shown by a node that knows what the store has acknowledged.
    bool is_acknowledged = false;
  };

  WriteNumbers stored;
  /// The newest of each incarnation.
  std::map<uint64_t, WitnessedMark> witnessed;

  void add_witnessed_mark(const pb::WriteMark& mark, bool is_acknowledged);
  [[nodiscard]] bool lacks_write(const pb::WriteMark& mark) const;
  /// These two ignore witnessed marks from before `rebuild_version`.
  [[nodiscard]] bool is_rolled_back(uint64_t rebuild_version) const;
  [[nodiscard]] bool has_acknowledged_mark(uint64_t rebuild_version) const;
  /// Of the witnessed marks.
  [[nodiscard]] uint64_t get_max_rebuild_version() const;
};

}  // namespace cuckoo::store
