#pragma once

#include "coordinator/export/export.h"
#include "coordinator/renditions/stereo_mixer.h"
#include "protocol/api/mix.pb.h"

namespace cuckoo::renditions {

/// The integrated loudness of every rendition.
inline constexpr double kTargetLufs = -16;

/// What every format of a take's rendition is rendered from.
struct Rendition {
  /// Without its version.
  api::RenditionDescription description;
  MixSources sources;
  MixPlan plan;
};

/// Measures `take`, and decides what `saved_mix` leaves open. Blocks, for a time that does not grow
/// with a take's length beyond six minutes.
Result<Rendition> plan_rendition(exporting::Take take, const api::Mix& saved_mix,
                                 std::optional<Track> backing);

}  // namespace cuckoo::renditions
