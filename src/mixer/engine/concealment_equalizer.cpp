#include "mixer/engine/concealment_equalizer.h"

#include <algorithm>
#include <cmath>

#include "audio/celt/vector_math.h"

namespace cuckoo::engine {
namespace {

constexpr float kMinGain = 0.6F;

/// The power at which `band` has a gain of 1, relative to its mean. Below 3.2 kHz a wrong phase
/// adds far more error than coding noise does, so attenuation starts at a lower power.
constexpr float get_target_ratio(int band) { return band < 12 ? 0.3F : 1.25F; }

}  // namespace

void ConcealmentEqualizer::add_frame(const celt::PerBand<float>& energies) {
  constexpr int kTimeConstantFrames = 100;
  averaged_frame_count_ = std::min(averaged_frame_count_ + 1, kTimeConstantFrames);
  celt::average_band_powers(energies, 1 / static_cast<float>(averaged_frame_count_), mean_powers_);
}

void ConcealmentEqualizer::equalize_bands(float periodicity, int lost_frame_count,
                                          celt::Spectrum& spectrum) const {
  // The phase error grows with frequency, with time, and with the mismatch between two periods.
  const float uncertainty_per_band =
      0.4F * std::sqrt(std::max(1 - periodicity, 0.0F)) * static_cast<float>(lost_frame_count);
  // This gain cancels the waveform's decay up to the middle of the first three frames.
  const float max_gain = 1 + 0.12F * static_cast<float>(2 * std::clamp(lost_frame_count, 1, 3) - 1);
  const celt::PerBand<float> powers = celt::measure_band_powers(spectrum);
  celt::PerBand<float> gains;
  for (int band = 0; band < celt::kBandCount; ++band) {
    const float target_power = get_target_ratio(band) * mean_powers_[band];
    // This gain halves the distance to target_power in dB.
    const float gain = std::sqrt(std::sqrt(target_power / (powers[band] + 1e-25F)));
    const float uncertainty = std::min(uncertainty_per_band * static_cast<float>(band + 4), 1.0F);
    gains[band] = 1 + uncertainty * (std::clamp(gain, kMinGain, max_gain) - 1);
  }
  celt::scale_bands(gains, spectrum);
}

}  // namespace cuckoo::engine
