#include "client/echo/leak_estimator.h"

namespace cuckoo::echo {

void LeakEstimator::record_window(std::span<const float, kWindowSamples> input,
                                  std::span<const float, kWindowSamples> output,
                                  int echo_window_count) {
  constexpr float kMinCoherence = 0.5F;
  // A band at about -90 dBFS, below which the output says nothing about the gain.
  constexpr float kMinOutputPower = 1e-2F;
  std::vector<float> tapered_input(input.begin(), input.end());
  std::vector<float> tapered_output(output.begin(), output.end());
  apply_taper(tapered_input);
  apply_taper(tapered_output);
  spectra_.transform_signals(tapered_input, tapered_output);
  ++window_count_;
  size_t bin = kBandBinCount;
  for (Band& band : bands_) {
    float input_power = 0;
    float output_power = 0;
    Complex cross_power;
    for (const size_t end_bin = bin + kBandBinCount; bin < end_bin; ++bin) {
      const auto [input_bin, output_bin] = spectra_.get_bins(bin);
      input_power += std::norm(input_bin);
      output_power += std::norm(output_bin);
      cross_power += multiply_conjugate(input_bin, output_bin);
    }
    if (echo_window_count <= 1) band.echo_ratios.fill(0);
    float& echo_ratio = band.echo_ratios[window_count_ % band.echo_ratios.size()];
    echo_ratio = 0;
    if (output_power < kMinOutputPower) continue;
    const float ratio = std::sqrt(input_power / output_power);
    if (echo_window_count > 0 &&
        std::norm(cross_power) > kMinCoherence * input_power * output_power)
      echo_ratio = ratio;
    band.gain = std::clamp(band.gain, std::ranges::min(band.echo_ratios), ratio);
  }
}

}  // namespace cuckoo::echo
