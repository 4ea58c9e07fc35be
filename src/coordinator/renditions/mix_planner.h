#pragma once

#include "coordinator/export/export.h"
#include "coordinator/renditions/rendition.h"

namespace cuckoo::renditions {

/// The integrated loudness of every rendition.
inline constexpr double kTargetLufs = -16;

/// Measures `take`, and decides what `saved_mix` leaves open. Blocks, for a time that does not grow
/// with a take's length beyond six minutes.
Result<Rendition> plan_rendition(exporting::Take take, const api::Mix& saved_mix,
                                 std::optional<Track> backing);

}  // namespace cuckoo::renditions
