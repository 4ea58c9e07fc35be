#include "mixer/engine/concealment_equalizer.h"

#include <gtest/gtest.h>

#include <cmath>

namespace cuckoo::engine {
namespace {

/// Returns the gain of `band` in a concealed frame of relative_amplitude times the voice's mean.
float measure_band_gain(int band, float relative_amplitude, float periodicity,
                        int lost_frame_count = 1) {
  constexpr float kMeanAmplitude = 0.001F;
  celt::PerBand<float> energies;
  for (int i = 0; i < celt::kBandCount; ++i) {
    const float norm = kMeanAmplitude * std::sqrt(static_cast<float>(celt::get_band_width(i)));
    energies[i] = std::log2(norm) - celt::kEnergyOffset[i];
  }
  ConcealmentEqualizer equalizer;
  equalizer.add_frame(energies);
  celt::Spectrum spectrum;
  spectrum.bins.fill(relative_amplitude * kMeanAmplitude);
  equalizer.equalize_bands(periodicity, lost_frame_count, spectrum);
  return spectrum.bins[celt::kBandStart[band]] / (relative_amplitude * kMeanAmplitude);
}

TEST(ConcealmentEqualizer, DoesNotChangeAPeriodicVoice) {
  for (int band = 0; band < celt::kBandCount; ++band) EXPECT_EQ(measure_band_gain(band, 10, 1), 1);
}

TEST(ConcealmentEqualizer, AttenuatesLoudBandsMoreWithFrequencyAndTime) {
  const float gain = measure_band_gain(2, 10, 0.99F);
  EXPECT_LT(gain, 1);
  EXPECT_LT(measure_band_gain(8, 10, 0.99F), gain);
  EXPECT_LT(measure_band_gain(2, 10, 0.99F, 2), gain);
  EXPECT_FLOAT_EQ(measure_band_gain(8, 1000, 0, 20), 0.6F);
}

TEST(ConcealmentEqualizer, AmplifiesQuietBandsByABoundedGain) {
  EXPECT_FLOAT_EQ(measure_band_gain(8, 0.001F, 0), 1.12F);
  EXPECT_FLOAT_EQ(measure_band_gain(8, 0.001F, 0, 20), 1.6F);
}

}  // namespace
}  // namespace cuckoo::engine
