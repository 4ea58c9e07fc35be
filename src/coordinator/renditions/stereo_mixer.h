#pragma once

#include <optional>

#include "base/ids.h"
#include "coordinator/export/lookahead_limiter.h"
#include "coordinator/renditions/phrase_gate.h"
#include "coordinator/renditions/track.h"

namespace cuckoo::renditions {

/// -3 dBTP, which leaves 2 dB for the coding noise of the lossy formats.
inline constexpr exporting::LimiterSettings kRenditionLimiter{
    .ceiling = 0.708F, .release_samples = 12'000, .attack_samples = 480, .max_overshoot = 1.5F};

struct VoicePlan {
  MemberId member_id = 0;
  float gain = 1;
  /// The part of `gain` that the singer's edit has added to the automatic one.
  float edit_gain = 1;
  float pan = 0;
  int64_t offset_samples = 0;
  PhraseThresholds thresholds;
};

/// Everything that the samples of a rendition depend on, besides its sources.
struct MixPlan {
  /// The gain of a voice between its phrases, including `master_gain`.
  [[nodiscard]] float get_rest_gain(const VoicePlan& voice) const;
  /// 0 outside the rendition.
  [[nodiscard]] float get_fade_gain(int64_t sample) const;

  /// The song position of sample 0.
  int64_t start_samples = 0;
  int64_t sample_count = 0;
  int64_t fade_in_samples = 0;
  int64_t fade_out_samples = 0;
  /// Without the silenced ones.
  std::vector<VoicePlan> voices;
  float backing_gain = 0;
  float master_gain = 1;
};

struct MixSources {
  /// Returns a packet, which can be empty, for each position in [first, end). Thread-safe.
  std::function<Result<std::vector<std::string>>(MemberId, uint32_t first, uint32_t end)>
      read_packets;
  std::optional<Track> backing;
  unsigned thread_count = 1;
};

/// See StereoReader. The samples do not depend on the range that is asked for.
Result<Stereo> mix_range(const MixSources& sources, const MixPlan& plan, int64_t first,
                         int64_t count);

}  // namespace cuckoo::renditions
