#pragma once

#include "store/client/placement_map.h"
#include "store/client/replica.pb.h"
#include "store/replica/chunk_store.h"

// Digests of the take states whose room ids share a prefix of 1 to kMaxRangePrefixBytes bytes. Each
// is written in the transaction that changes a state. Everything here runs in disk jobs.

namespace cuckoo::store {

/// A prefix of one byte is a placement group.
inline constexpr size_t kMaxRangePrefixBytes = 3;
static_assert(kGroupBits == 8);

/// Accounts for a change of one take's stored state. Null stands for no state.
void update_digests(DiskTransaction& transaction, const pb::TakeState* previous_state,
                    const pb::TakeState* state);

/// Appends the digests of the nonempty ranges whose prefix is `prefix` and one more byte.
void list_digests(DiskReader& reader, std::string_view prefix,
                  google::protobuf::RepeatedPtrField<pb::RangeDigest>& digests);

/// False if a version without digests has created or written to the disk.
bool has_current_digests(DiskReader& reader);
/// Computes the digests of some groups from `first_group` on, and returns the next group. After the
/// call that returns kGroupCount, has_current_digests() is true.
uint32_t rebuild_digests(DiskTransaction& transaction, uint32_t first_group);

}  // namespace cuckoo::store
