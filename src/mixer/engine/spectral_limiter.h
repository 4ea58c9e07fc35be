#pragma once

#include <algorithm>

#include "audio/celt/tables.h"
#include "audio/celt/vector_math.h"
#include "audio/limiter.h"

namespace cuckoo::engine {

/// A peak limiter for spectra. Its gain is constant within a frame, and the MDCT's overlap
/// crossfades each change.
class SpectralLimiter {
 public:
  /// Returns the gain that keeps the samples of `spectrum` within `ceiling`. Only a loud frame
  /// calls measure_peak(), which returns its celt::find_output_peak(). The headroom above `ceiling`
  /// covers the samples that this leaves out.
  template <typename MeasurePeak>
  float update_gain(float ceiling, const celt::Spectrum& spectrum, MeasurePeak measure_peak) {
    gain_ = std::min(gain_ * audio::kGainReleasePerFrame, 1.0F);
    // No sample exceeds the sum of all amplitudes.
    if (is_attenuating() ||
        celt::sum_weighted_magnitudes(spectrum, celt::get_tables().deemphasis_gains) > ceiling) {
      const float peak = measure_peak();
      if (gain_ * peak > ceiling) gain_ = ceiling / peak;
    }
    return gain_;
  }

  [[nodiscard]] bool is_attenuating() const { return gain_ < 1; }
  bool operator==(const SpectralLimiter&) const = default;

 private:
  float gain_ = 1;
};

}  // namespace cuckoo::engine
