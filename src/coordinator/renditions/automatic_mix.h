#pragma once

#include "coordinator/renditions/take_scan.h"
#include "coordinator/renditions/track.h"
#include "protocol/api/mix.pb.h"

namespace cuckoo::renditions {

inline constexpr uint32_t kFrameMs = kFrameDuration / 1ms;

/// Returns a mix with every singer and every optional field. `backing` is null if there is none.
api::Mix make_automatic_mix(const exporting::Take& take, const TakeScan& scan,
                            const pb::TrackIndex* backing);

/// Returns `automatic` with the fields that `saved` has. Its trim is within `frame_count`.
api::Mix apply_saved_mix(api::Mix automatic, const api::Mix& saved, uint32_t frame_count);

}  // namespace cuckoo::renditions
