#pragma once

#include "audio/celt/mode.h"

namespace cuckoo::engine {

/// Moves the bands of a concealed frame toward the voice's mean spectrum, as far as a repeated
/// pitch period cannot predict their phase. Loud bands then add less error, and quiet ones keep
/// their level. See journal/mix-quality.md.
class ConcealmentEqualizer {
 public:
  /// Adds the band energies of a received frame to the voice's mean.
  void add_frame(const celt::PerBand<float>& energies);

  /// `periodicity` is that of celt::Pitch. lost_frame_count includes this frame. Requires an
  /// earlier add_frame().
  void equalize_bands(float periodicity, int lost_frame_count, celt::Spectrum& spectrum) const;

 private:
  /// The moving average of each band's sum of squared bins.
  celt::PerBand<float> mean_powers_{};
  int averaged_frame_count_ = 0;
};

}  // namespace cuckoo::engine
