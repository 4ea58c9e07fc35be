#pragma once

#include "client/echo/echo_recorder.h"
#include "client/echo/spectrum.h"

namespace cuckoo::echo {

/// Estimates the gain from the output to the input at the frequency where it is largest, which is
/// where a loop howls. The ratio of the two levels in a band is an upper bound of that band's gain,
/// so it always lowers the estimate. It raises it only while the echo dominates the band.
class LeakEstimator {
 public:
  /// `output` is delayed by the round trip. The newest `echo_window_count` windows show an echo.
  void record_window(std::span<const float, kWindowSamples> input,
                     std::span<const float, kWindowSamples> output, int echo_window_count);
  [[nodiscard]] float get_gain() const { return std::ranges::max(bands_, {}, &Band::gain).gain; }

 private:
  struct Band {
    float gain = 0;
    /// Of the last windows: the ratio if the echo dominated, else 0. A singer in unison with the
    /// output looks like an echo too, but rarely for that long.
    std::array<float, 3> echo_ratios{};
  };

  static constexpr size_t kTransformSize = 4096;
  static constexpr size_t kBandBinCount = kMinFrequencyHz * kTransformSize / kAnalysisRateHz;

  SpectrumPair spectra_{kTransformSize};
  std::array<Band, kMaxFrequencyHz / kMinFrequencyHz - 1> bands_{};
  size_t window_count_ = 0;
};

}  // namespace cuckoo::echo
