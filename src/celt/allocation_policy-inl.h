#if defined(CUCKOO_CELT_ALLOCATION_POLICY_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_ALLOCATION_POLICY_INL_H
#undef CUCKOO_CELT_ALLOCATION_POLICY_INL_H
#else
#define CUCKOO_CELT_ALLOCATION_POLICY_INL_H
#endif

#include <cmath>
#include <numbers>

#include "celt/allocation-inl.h"
#include "celt/tables.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

// The encoder's free choices. Coding noise is proportional to a band's power, so most of a band's
// noise is in the frames where it is above its own mean. Those frames get more bits in that band.
// `relative_powers` is each band's power divided by its mean. See journal/mix-quality.md.

/// At 64 kbit/s the top band rarely has a shape, so it takes no part in the allocation.
inline constexpr int kShapedBandCount = kBandCount - 1;
inline constexpr int kMaxBoostStepCount = 2;

struct AllocationChoice {
  IntLanes trim;
  PerBand<IntLanes> boost_step_counts;
};

/// Tilts the allocation toward the centroid of noise_shares, which sum to 1.
HWY_INLINE IntLanes choose_trim(const PerBand<FloatLanes>& noise_shares) {
  FloatLanes centroid_shift{};
  for (int band = 0; band < kShapedBandCount; ++band) {
    const float bin_share = static_cast<float>(get_band_width(band)) / kBandStart[kShapedBandCount];
    centroid_shift += (noise_shares[band] - bin_share) * static_cast<float>(band);
  }
  return get_min(get_max(to_ints(kDefaultTrim + 0.2F - 1.2F * centroid_shift), 2), 7);
}

/// Boosts a band while a step removes more noise from it than its bits add to all other bands.
HWY_INLINE PerBand<IntLanes> choose_boosts(const PerBand<FloatLanes>& noise_shares) {
  // Tuned to balance the bands' margins in mix_quality_benchmark.
  static constexpr std::array<float, kShapedBandCount> kWeights = {
      1.3F, 1.3F, 1.3F, 1.3F, 1.3F, 1.3F, 1.3F, 1.3F, 1,    1,
      1,    1,    1,    1,    1.3F, 1.3F, 1.3F, 0.7F, 0.7F, 1.1F};
  // One bit per bin divides the noise by 4.
  constexpr float kNoisePerBit = 2 * std::numbers::ln2_v<float> / kBandStart[kShapedBandCount];
  PerBand<IntLanes> step_counts{};
  FloatLanes first_flag_bits = FloatLanes{} + kInitialBoostLogProbability;
#pragma GCC unroll 20
  for (int band = 0; band < kShapedBandCount; ++band) {
    const float step_bits = static_cast<float>(get_boost_step_eighths(band)) / 8;
    const float noise_ratio = std::exp2(-2 * step_bits / static_cast<float>(get_band_width(band)));
    FloatLanes removed_noise = noise_shares[band] * (1 - noise_ratio) * kWeights[band];
    FloatLanes cost_bits = first_flag_bits + step_bits + 1;
    LaneMask is_boosted = kAllLanes;
    for (int step = 0; step < kMaxBoostStepCount; ++step) {
      is_boosted &= removed_noise > kNoisePerBit * cost_bits;
      step_counts[band] += is_boosted & 1;
      removed_noise *= noise_ratio;
      cost_bits = FloatLanes{} + step_bits + 1;
    }
    first_flag_bits = step_counts[band] > 0 ? get_max(first_flag_bits - 1, 2.0F) : first_flag_bits;
  }
  return step_counts;
}

HWY_INLINE AllocationChoice choose_allocation(const Tables& tables,
                                              const PerBand<FloatLanes>& powers,
                                              const PerBand<FloatLanes>& relative_powers) {
  PerBand<FloatLanes> noise_shares;
  PerBand<FloatLanes> output_powers;
  FloatLanes total_noise{};
  FloatLanes total_output_power{};
  for (int band = 0; band < kShapedBandCount; ++band) {
    const float gain = tables.deemphasis_gains.bins[kBandStart[band] + get_band_width(band) / 2];
    total_noise += noise_shares[band] =
        relative_powers[band] * static_cast<float>(get_band_width(band));
    total_output_power += output_powers[band] = powers[band] * (gain * gain);
  }
  const FloatLanes noise_scale = 1 / (total_noise + 1e-30F);
  for (int band = 0; band < kShapedBandCount; ++band) noise_shares[band] *= noise_scale;
  const IntLanes trim = choose_trim(noise_shares);
  // The loudest bands decide the overall SNR, even in a steady note.
  const FloatLanes output_scale = 0.03F / total_output_power;
  for (int band = 0; band < kShapedBandCount; ++band)
    noise_shares[band] += output_scale * output_powers[band];
  return {trim, choose_boosts(noise_shares)};
}

/// Returns what to subtract from the energy of `band`. A shape with few pulses is only partly
/// correlated with the signal, so a gain below 1 reduces its error.
HWY_INLINE FloatLanes choose_energy_reduction(int band, FloatLanes relative_power) {
  static constexpr PerBand<float> kMaxDecibels = {
      0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0.38F, 0.44F, 0.5F, 0.57F, 0.66F, 0.76F, 0.87F, 1, 1.8F};
  // Only frames well above the mean are reduced, so that most frames keep their exact level.
  return get_min(get_max((relative_power - 2) / 4, 0.0F), 1.0F) * (kMaxDecibels[band] / 6.02F);
}

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
