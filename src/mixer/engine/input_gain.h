#pragma once

#include <algorithm>

#include "audio/opus_codec.h"

namespace cuckoo::engine {

/// Scales decoded `samples` by a linear ramp. It also clamps them and removes NaNs: a valid packet
/// can decode to any magnitude, from which a limiter would take minutes to release.
inline void apply_input_gain(float start_gain, float end_gain, audio::PcmFrame& samples) {
  constexpr float kMaxMagnitude = 2;
  const float slope = (end_gain - start_gain) / kFrameSamples;
  for (int i = 0; i < kFrameSamples; ++i) {
    samples[i] = std::max(-kMaxMagnitude, std::min(kMaxMagnitude, samples[i])) *
                 (start_gain + slope * static_cast<float>(i));
  }
}

}  // namespace cuckoo::engine
