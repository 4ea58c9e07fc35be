#pragma once

#include "store/replica/take_table.h"

// Bounds on what one member adds to a take, so that the take can be sealed whatever they send.

namespace cuckoo::store {

/// Counts an uploaded chunk before it is appended, unless the store has it already. Returns false
/// if it exceeds kMaxBlobsPerMember or kMaxUploadedBytesPerBlock.
bool try_charge_upload(DiskTransaction& transaction, MemberId member_id, const pb::Chunk& chunk,
                       size_t blob_size);

/// While a member or the take has too many declared ranges, makes the largest declaration of the
/// member with the most undeclared.
void limit_declared_ranges(pb::TakeDescription& description);

}  // namespace cuckoo::store
