#include "client/echo/lag_finder.h"

namespace cuckoo::echo {
namespace {

/// The largest of kMaxLagSamples Gaussian values is about 4.2 times their RMS.
constexpr float kMinPeakToRms = 6;
constexpr float kMaxSecondPeakRatio = 0.7F;
/// 43 dB below the mean of a normalized signal's bins. Between the partials of a synthetic tone,
/// whitening would raise the rounding errors, which the two spectra share.
constexpr float kInputPowerFloor = 1e-3F;
constexpr float kOutputPowerFloor = 1e-2F;
/// Out of 6,635 bins. Fewer cannot show a peak, whatever the noise.
constexpr float kMinPeakBinCount = 50;
/// 3 ms. A nearer peak is part of the same impulse response.
constexpr size_t kPeakRadiusSamples = 36;

/// Divides by the RMS of the surrounding 20 ms. Otherwise a clap would match any drum beat, and a
/// loud repetition of the output would match better than the echo's source.
std::vector<float> normalize_envelope(std::span<const float> samples) {
  constexpr size_t kRadius = 120;
  // -90 dBFS.
  constexpr double kMinEnergy = 2 * kRadius * 1e-9;
  std::vector<float> normalized(samples.size());
  double energy = kMinEnergy;
  const auto get_energy = [&](size_t index) {
    return index < samples.size() ? double{samples[index]} * samples[index] : 0;
  };
  for (size_t i = 0; i < kRadius; ++i) energy += get_energy(i);
  for (size_t i = 0; i < samples.size(); ++i) {
    energy += get_energy(i + kRadius) - (i >= kRadius ? get_energy(i - kRadius) : 0);
    normalized[i] = samples[i] / std::sqrt(static_cast<float>(energy));
  }
  return normalized;
}

}  // namespace

std::optional<size_t> LagFinder::find_lag(std::span<const float, kWindowSamples> input,
                                          std::span<const float, kHistorySamples> output_history) {
  std::vector<float> tapered_input = normalize_envelope(input);
  apply_taper(tapered_input);
  spectra_.transform_signals(tapered_input, normalize_envelope(output_history));

  std::vector<Complex> correlation(kTransformSize);
  for (size_t bin = kMinFrequencyHz * kTransformSize / kAnalysisRateHz;
       bin < kMaxFrequencyHz * kTransformSize / kAnalysisRateHz; ++bin) {
    const auto [input_bin, output_bin] = spectra_.get_bins(bin);
    correlation[bin] = multiply_conjugate(input_bin, output_bin) /
                       std::sqrt((std::norm(input_bin) + kInputPowerFloor) *
                                 (std::norm(output_bin) + kOutputPowerFloor));
  }
  // Without negative frequencies the magnitude is the envelope, whatever the echo's polarity.
  spectra_.transform_in_place(correlation);

  std::vector<float> powers(kMaxLagSamples + 1);
  float power_sum = 0;
  for (size_t lag = 0; lag < powers.size(); ++lag)
    power_sum += powers[lag] = std::norm(correlation[kMaxLagSamples - lag]);
  const auto peak_lag = static_cast<size_t>(std::ranges::max_element(powers) - powers.begin());
  const float peak_power = powers[peak_lag];
  std::fill(&powers[peak_lag - std::min(peak_lag, kPeakRadiusSamples)],
            powers.data() + std::min(powers.size(), peak_lag + kPeakRadiusSamples), 0.0F);
  const float noise_power = power_sum / static_cast<float>(2 * powers.size());
  if (peak_power < kMinPeakBinCount * kMinPeakBinCount ||
      peak_power <= kMinPeakToRms * kMinPeakToRms * noise_power ||
      std::ranges::max(powers) > kMaxSecondPeakRatio * kMaxSecondPeakRatio * peak_power)
    return std::nullopt;
  return peak_lag;
}

}  // namespace cuckoo::echo
