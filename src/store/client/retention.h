#pragma once

#include <span>

#include "store/client/placement.pb.h"

namespace cuckoo::store {

/// Returns the latest retention cutoff that stores of two racks have reached, because the stores of
/// one machine share its clock. If all stores are in one rack, most of them must have reached it.
/// `cutoffs_unix_ms` has one entry for each store of `map`, which is 0 if it is not known.
int64_t find_agreed_cutoff(const pb::PlacementMap& map, std::span<const int64_t> cutoffs_unix_ms);

}  // namespace cuckoo::store
