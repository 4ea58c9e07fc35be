#if defined(CUCKOO_CELT_ALLOCATION_POLICY_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_ALLOCATION_POLICY_INL_H
#undef CUCKOO_CELT_ALLOCATION_POLICY_INL_H
#else
#define CUCKOO_CELT_ALLOCATION_POLICY_INL_H
#endif

#include <cmath>
#include <numbers>

#include "audio/celt/allocation-inl.h"
#include "audio/celt/tables.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

// The encoder's free choices. Coding noise is proportional to a band's power, so most of a band's
// noise is in the frames where it is above its own mean. Those frames get more bits in that band.
// `relative_powers` is each band's power divided by its mean. The constants were fitted together
// to the margins of mix_quality_benchmark. See journal/mix-quality.md.

/// At 64 kbit/s the top band rarely has a shape without a boost, so the trim ignores it.
inline constexpr int kShapedBandCount = kBandCount - 1;
// These bands start at 3.2 and 8 kHz.
inline constexpr int kFirstWideBand = 12;
inline constexpr int kFirstTrebleBand = 17;

constexpr int get_max_boost_step_count(int band) {
  return band < 8 ? 5 : (band < kFirstWideBand ? 3 : 2);
}

/// With up to this allocation, a shape is too sparse to be worth its bits, and noise replaces it.
constexpr int get_max_skipped_eighths(int band) {
  return get_band_width(band) * (band < kShapedBandCount ? 40 : 52) / 10;
}

/// The quieter half of a partition gets fewer bits, so it is less correlated with the signal.
/// Scaling small differences between the halves' levels by 1 plus this value reduces the error.
constexpr float get_split_emphasis(int band) {
  return band < kFirstWideBand ? 0.015F : (band < kFirstTrebleBand ? 0.12F : 0.24F);
}

struct AllocationChoice {
  IntLanes trim;
  PerBand<IntLanes> boost_step_counts;
};

/// Tilts the allocation toward the centroid of noise_shares, and toward the louder end of the
/// spectrum.
HWY_INLINE IntLanes choose_trim(const PerBand<FloatLanes>& noise_shares,
                                const PerBand<FloatLanes>& energies) {
  FloatLanes trim = FloatLanes{} + (kDefaultTrim + 0.7F);
  for (int band = 0; band < kShapedBandCount; ++band) {
    const float bin_share = static_cast<float>(get_band_width(band)) / kBandStart[kShapedBandCount];
    const float centered_band = static_cast<float>(band) - (kShapedBandCount - 1) / 2.0F;
    trim -= centered_band * (0.9F * (noise_shares[band] - bin_share) + 0.015F * energies[band]);
  }
  return get_min(get_max(to_ints(trim), 1), 8);
}

/// Returns each band's energy above a lower envelope of the spectrum with a limited slope. A
/// formant or a high voice's harmonic is such a peak, and its noise leaks into the quieter bands
/// beside it.
HWY_INLINE PerBand<FloatLanes> measure_peaks(const PerBand<FloatLanes>& energies) {
  PerBand<FloatLanes> envelope = energies;
  for (int band = 1; band < kBandCount; ++band)
    envelope[band] = get_min(envelope[band], envelope[band - 1] + 1.5F);
  for (int band = kShapedBandCount - 2; band >= 0; --band)
    envelope[band] = get_min(envelope[band], envelope[band + 1] + 2);
  PerBand<FloatLanes> peaks;
  for (int band = 0; band < kBandCount; ++band) peaks[band] = energies[band] - envelope[band];
  return peaks;
}

/// Returns the weight of each band's noise.
HWY_INLINE PerBand<FloatLanes> weigh_bands(const PerBand<FloatLanes>& energies) {
  static constexpr PerBand<float> kBaseWeights = {0.33F, 0.55F, 0.55F, 0.55F, 0.52F, 0.52F, 0.52F,
                                                  0.52F, 0.36F, 0.36F, 0.36F, 0.36F, 0.67F, 0.67F,
                                                  0.67F, 0.9F,  0.9F,  0.93F, 0.7F,  0.72F, 0.53F};
  const PerBand<FloatLanes> peaks = measure_peaks(energies);
  PerBand<FloatLanes> weights;
  for (int band = 0; band < kBandCount; ++band) {
    weights[band] = FloatLanes{} + kBaseWeights[band];
    if (band >= kFirstTrebleBand) continue;
    const FloatLanes excess = get_min(get_max(peaks[band] - 0.25F, 0.0F), 2.5F);
    const float linear_weight = band < kFirstWideBand ? 2 : 1;
    const float square_weight = band < 4 ? 0.33F : (band < 8 ? 2.4F : 0.12F);
    weights[band] *=
        (1 + linear_weight * get_min(peaks[band], 4.2F)) * (1 + square_weight * excess * excess);
  }
  // The top band is worth a shape only if it is loud.
  weights[20] *= get_min(get_max(0.73F * (energies[20] - energies[18]) - 0.7F, 0.5F), 2.0F);
  return weights;
}

/// Boosts a band while a step removes more noise from it than its bits add to all other bands.
HWY_INLINE PerBand<IntLanes> choose_boosts(const PerBand<FloatLanes>& noise_shares,
                                           const PerBand<FloatLanes>& weights) {
  // One bit per bin divides the noise by 4.
  constexpr float kNoisePerBit = 2 * std::numbers::ln2_v<float> / kBandStart[kShapedBandCount];
  PerBand<IntLanes> step_counts{};
  FloatLanes first_flag_bits = FloatLanes{} + kInitialBoostLogProbability;
#pragma GCC unroll 21
  for (int band = 0; band < kBandCount; ++band) {
    const float step_bits = static_cast<float>(get_boost_step_eighths(band)) / 8;
    const float noise_ratio = std::exp2(-2 * step_bits / static_cast<float>(get_band_width(band)));
    FloatLanes removed_noise = noise_shares[band] * (1 - noise_ratio) * weights[band];
    FloatLanes cost_bits = first_flag_bits + step_bits + 1;
    LaneMask is_boosted = kAllLanes;
    for (int step = 0; step < get_max_boost_step_count(band); ++step) {
      is_boosted &= removed_noise > kNoisePerBit * cost_bits;
      step_counts[band] += is_boosted & 1;
      removed_noise *= 0.82F * noise_ratio;
      cost_bits = FloatLanes{} + step_bits + 1;
    }
    first_flag_bits = step_counts[band] > 0 ? get_max(first_flag_bits - 1, 2.0F) : first_flag_bits;
  }
  return step_counts;
}

HWY_INLINE AllocationChoice choose_allocation(const Tables& tables,
                                              const PerBand<FloatLanes>& powers,
                                              const PerBand<FloatLanes>& energies,
                                              const PerBand<FloatLanes>& relative_powers) {
  PerBand<FloatLanes> noise_shares;
  PerBand<FloatLanes> output_powers;
  FloatLanes total_noise{};
  FloatLanes total_output_power{};
  for (int band = 0; band < kBandCount; ++band) {
    const float gain = tables.deemphasis_gains.bins[kBandStart[band] + get_band_width(band) / 2];
    noise_shares[band] = relative_powers[band] * static_cast<float>(get_band_width(band));
    if (band < kShapedBandCount) total_noise += noise_shares[band];
    total_output_power += output_powers[band] = powers[band] * (gain * gain);
  }
  const FloatLanes noise_scale = 1 / (total_noise + 1e-30F);
  for (FloatLanes& share : noise_shares) share *= noise_scale;
  const IntLanes trim = choose_trim(noise_shares, energies);
  // The loudest bands decide the overall SNR, even in a steady note.
  const FloatLanes output_scale = 0.035F / total_output_power;
  for (int band = 0; band < kBandCount; ++band)
    noise_shares[band] += output_scale * output_powers[band];
  return {trim, choose_boosts(noise_shares, weigh_bands(energies))};
}

/// Returns what to subtract from the energy of `band`. A shape with few pulses is only partly
/// correlated with the signal, so a gain below 1 reduces its error.
HWY_INLINE FloatLanes choose_energy_reduction(int band, FloatLanes relative_power) {
  static constexpr PerBand<float> kMaxDecibels = {
      0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0.16F, 0.18F, 0.2F, 0.23F, 0.27F, 0.37F, 0.45F, 1, 3};
  // Only frames well above the mean are reduced much, so that most frames keep their level.
  const float threshold = band < kShapedBandCount ? 0.1F : 0.7F;
  return get_min(get_max((relative_power - threshold) * 0.35F, 0.0F), 1.0F) *
         (kMaxDecibels[band] / 6.02F);
}

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
