#pragma once

#include <limits>
#include <span>
#include <vector>

// Tells a singer's phrases from the breath and the room noise between them.

namespace cuckoo::renditions {

/// The gain at a frame depends on this many frames before it and after it.
inline constexpr int kGateHistoryFrames = 18;
inline constexpr int kGateLookaheadFrames = 9;

/// Mean squares of a frame. With the defaults, nothing is sung.
struct PhraseThresholds {
  /// Above this, a frame with a pitch is sung.
  float pitched_power = std::numeric_limits<float>::infinity();
  /// Above this, any frame is.
  float loud_power = std::numeric_limits<float>::infinity();
};

/// Returns for each frame whether it and the previous one are sung, which excludes clicks.
std::vector<bool> find_phrase_frames(std::span<const float> samples, PhraseThresholds thresholds);

/// Scales the whole frames of `samples` by `rest_gain`, at most 1, outside the phrases.
void apply_phrase_gate(std::span<float> samples, PhraseThresholds thresholds, float rest_gain);

}  // namespace cuckoo::renditions
