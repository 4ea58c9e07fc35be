#pragma once

#include <optional>

#include "client/echo/echo_recorder.h"
#include "client/echo/spectrum.h"

namespace cuckoo::echo {

/// Twice client::kMaxDeviceLatency, and room for a rate converter's filters.
inline constexpr size_t kMaxLagSamples = kAnalysisRateHz + 24;
/// The output of a window, preceded by that of the longest round trip.
inline constexpr size_t kHistorySamples = kMaxLagSamples + kWindowSamples;

/// Finds the echo by cross-correlation with the phase transform (GCC-PHAT), so that neither a held
/// note nor the speaker's frequency response widens the peak.
class LagFinder {
 public:
  /// Returns the samples by which `input` lags the end of `output_history`. Returns nullopt if no
  /// peak stands out from the noise, or if a second one comes close, as with an exact loop.
  std::optional<size_t> find_lag(std::span<const float, kWindowSamples> input,
                                 std::span<const float, kHistorySamples> output_history);

 private:
  static constexpr size_t kTransformSize = 16384;
  static_assert(kTransformSize >= kHistorySamples);

  SpectrumPair spectra_{kTransformSize};
};

}  // namespace cuckoo::echo
