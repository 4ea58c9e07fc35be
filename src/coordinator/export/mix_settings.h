#pragma once

#include "coordinator/export/export.h"
#include "protocol/api/mix.pb.h"

namespace cuckoo::exporting {

/// A track with this gain is left out.
inline constexpr int kSilentGainDb = -120;
inline constexpr int kMaxMixGainDb = 40;
inline constexpr int kMaxOffsetMs = 1000;

Pass to_pass(MemberId member_id, const api::PassChoice& choice);

/// Checks a mix before it is saved with the finished `take`. Fails with kInvalidArgument and a
/// message that names the field. A mix stays usable after a later revision or an erasure.
Status validate_mix(const api::Mix& mix, const api::Take& take);

}  // namespace cuckoo::exporting
