#pragma once

#include "cluster/key_value_store.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::cluster {

/// Returns an empty transaction for an empty claim. A late copy fails once the claim is in use:
/// its key then exists until its lease expires.
inline Transaction make_claim_transaction(const pb::KeyClaim& claim) {
  if (claim.key().empty()) return {};
  return {.conditions = {{claim.key(), 0}},
          .puts = {{claim.key(), claim.value(), claim.lease_id()}},
          .is_late_creation_safe = true};
}

}  // namespace cuckoo::cluster
