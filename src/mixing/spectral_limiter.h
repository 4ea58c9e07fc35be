#pragma once

#include "celt/mode.h"

namespace cuckoo::mixing {

/// A peak limiter for spectra. Its gain is constant within a frame, and the MDCT's overlap
/// crossfades each change.
class SpectralLimiter {
 public:
  /// Scales `spectrum` so that its samples stay within `ceiling`.
  void limit_frame(float ceiling, celt::Spectrum& spectrum);

  [[nodiscard]] bool is_attenuating() const { return gain_ < 1; }
  bool operator==(const SpectralLimiter&) const = default;

 private:
  float gain_ = 1;
};

}  // namespace cuckoo::mixing
