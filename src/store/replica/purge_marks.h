#pragma once

#include "store/replica/take_table.h"

// A purge mark exists from the removal of a user from a take's state, by an erasure, a deletion, a
// move or a hand-off, until the store's files no longer have their audio of that take.

namespace cuckoo::store {

struct PurgeMark {
  std::string key;
  TakeId take_id;
  /// The take's blobs were passed to DiskTransaction::retire_blob().
  bool is_retired = false;
};

void write_purge_mark(DiskTransaction& transaction, std::string_view user_hash, TakeId take_id,
                      bool is_retired);
/// Returns up to `limit` marks whose keys follow `start_after`. They are of all users if
/// `user_hash` is empty, and otherwise of those whose hash starts with the same three bytes.
std::vector<PurgeMark> list_purge_marks(DiskReader& reader, std::string_view user_hash,
                                        const std::string& start_after, size_t limit);

}  // namespace cuckoo::store
