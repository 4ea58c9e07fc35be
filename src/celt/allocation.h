#pragma once

#include <algorithm>

#include "celt/mode.h"

/// The bit allocation of RFC 6716, section 4.3.3. The encoder and the decoder both compute it.
namespace cuckoo::celt {

inline constexpr int kDefaultTrim = 5;
inline constexpr int kInitialBoostLogProbability = 6;

constexpr int get_boost_step_eighths(int band) { return std::max(48, get_band_width(band)); }

/// The largest allocation that each band can use.
inline constexpr PerBand<int> kCapEighths = [] {
  PerBand<int> caps = {193, 193, 193, 193, 193, 193, 193, 193, 193, 193, 193,
                       193, 194, 194, 194, 184, 184, 173, 139, 65,  39};
  for (int band = 0; band < kBandCount; ++band) {
    caps[band] = (caps[band] + 64) * get_band_width(band) / 4;
  }
  return caps;
}();

/// The smallest allocation with which a band gets a shape.
constexpr int get_threshold_eighths(int band) { return 3 * get_band_width(band) / 2; }

struct AllocationParameters {
  PerBand<int> boost_eighths{};
  /// 0 to 10. Higher values move bits to lower bands.
  int trim = kDefaultTrim;
  int total_eighths = 0;
};

struct Allocation {
  /// The bands from this one up are skipped: they have an energy but no shape.
  int coded_band_count;
  /// What exceeded the caps. It is redistributed while shapes are coded.
  int excess_eighths;
  PerBand<int> shape_eighths;
  PerBand<int> fine_bits;
  /// 1 if the band gets a leftover bit only after all bands with 0.
  PerBand<int> leftover_priority;
};

/// Sets band_eighths to the highest interpolation of the static table that fits in total_eighths.
/// Returns their sum.
int interpolate_allocation(const AllocationParameters& parameters, int total_eighths,
                           PerBand<int>& band_eighths);

/// Spreads spare_eighths over the coded bands, then moves the fine energy bits out of
/// allocation.shape_eighths, which holds each band's total on entry.
void divide_allocation(int spare_eighths, Allocation& allocation);

/// `code_keep_flag(band, eighths)` reads or writes the flag that ends skipping at `band`, which
/// would get `eighths`, and returns it.
template <typename CodeKeepFlag>
void compute_allocation(const AllocationParameters& parameters, Allocation& allocation,
                        CodeKeepFlag code_keep_flag) {
  const int flag_reserve = parameters.total_eighths >= 8 ? 8 : 0;
  const int total = std::max(parameters.total_eighths, 0) - flag_reserve;
  PerBand<int>& band_eighths = allocation.shape_eighths;
  int spare = total - interpolate_allocation(parameters, total, band_eighths);

  int band = kBandCount - 1;
  for (;; --band) {
    if (band == 0 || parameters.boost_eighths[band] > 0) {
      spare += flag_reserve;
      break;
    }
    // Spare bits are spread in units of 8 bins, and the remainder goes to the lowest units.
    const int first_unit = kBandStart[band] / 8;
    const int unit_count = kBandStart[band + 1] / 8;
    int eighths = band_eighths[band] + spare / unit_count * (unit_count - first_unit) +
                  std::max(spare % unit_count - first_unit, 0);
    if (eighths >= std::max(get_threshold_eighths(band), 16)) {
      if (code_keep_flag(band, eighths)) break;
      spare -= 8;
      eighths -= 8;
    }
    const int fine_eighths = eighths >= 8 ? 8 : 0;
    spare += band_eighths[band] - fine_eighths;
    band_eighths[band] = fine_eighths;
  }
  allocation.coded_band_count = band + 1;
  divide_allocation(spare, allocation);
}

/// Calls `code_bit(band)` for each band that gets one of the frame's bit_count leftover bits.
template <typename CodeBit>
void assign_leftover_bits(const Allocation& allocation, int bit_count, CodeBit code_bit) {
  if (bit_count <= 0) return;
  uint64_t candidates = 0;
  for (int band = 0; band < kBandCount; ++band) {
    candidates |= uint64_t{allocation.fine_bits[band] < kMaxFineBits}
                  << (band + 32 * allocation.leftover_priority[band]);
  }
  for (; bit_count > 0 && candidates != 0; --bit_count, candidates &= candidates - 1) {
    code_bit(__builtin_ctzll(candidates) % 32);
  }
}

}  // namespace cuckoo::celt
