#pragma once

#include <array>

namespace cuckoo::audio {

/// Evaluates a 48 kHz signal between its samples with a windowed sinc, flat to 20 kHz. A streaming
/// resampler hides its phase; here the caller names each position, so none is ever rounded.
class Interpolator {
 public:
  /// Samples read on each side of a position.
  static constexpr int kRadius = 16;
  static constexpr int kTapCount = 2 * kRadius;

  /// The first call builds the table, so it does not belong in an audio callback.
  static const Interpolator& get_instance();

  /// Returns the signal at `sample + fraction`, where `fraction` is in [0, 1]. Reads
  /// sample[1 - kRadius] to sample[kRadius].
  [[nodiscard]] float interpolate_sample(const float* sample, double fraction) const;

 private:
  static constexpr int kPhaseCount = 128;

  Interpolator();

  std::array<std::array<float, kTapCount>, kPhaseCount + 2> kernels_{};
};

}  // namespace cuckoo::audio
