#if defined(CUCKOO_CELT_ALLOCATION_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_ALLOCATION_INL_H
#undef CUCKOO_CELT_ALLOCATION_INL_H
#else
#define CUCKOO_CELT_ALLOCATION_INL_H
#endif

#include <algorithm>

#include "audio/celt/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

// The bit allocation of RFC 6716, section 4.3.3. The encoder and the decoder both compute it.

inline constexpr int kDefaultTrim = 5;
inline constexpr int kInitialBoostLogProbability = 6;
inline constexpr int kQualityCount = 11;

constexpr int get_boost_step_eighths(int band) { return std::max(48, get_band_width(band)); }

/// The smallest allocation with which a band gets a shape.
constexpr int get_threshold_eighths(int band) { return 3 * get_band_width(band) / 2; }

/// The largest allocation that each band can use.
inline constexpr PerBand<int> kCapEighths = {514,  514,  514,  514,  514,  514,  514,
                                             514,  1028, 1028, 1028, 1028, 2064, 2064,
                                             2064, 2976, 2976, 3792, 4872, 4644, 4532};

/// By band and quality, in 1/32 bit per bin.
inline constexpr PerBand<std::array<uint8_t, kQualityCount>> kStaticAllocation = {{
    {0, 90, 110, 118, 126, 134, 144, 152, 162, 172, 200},
    {0, 80, 100, 110, 119, 127, 137, 145, 155, 165, 200},
    {0, 75, 90, 103, 112, 120, 130, 138, 148, 158, 200},
    {0, 69, 84, 93, 104, 114, 124, 132, 142, 152, 200},
    {0, 63, 78, 86, 95, 103, 113, 123, 133, 143, 200},
    {0, 56, 71, 80, 89, 97, 107, 117, 127, 137, 200},
    {0, 49, 65, 75, 83, 91, 101, 111, 121, 131, 200},
    {0, 40, 58, 70, 78, 85, 95, 105, 115, 125, 200},
    {0, 34, 51, 65, 72, 78, 88, 98, 108, 118, 198},
    {0, 29, 45, 59, 66, 72, 82, 92, 102, 112, 193},
    {0, 20, 39, 53, 60, 66, 76, 86, 96, 106, 188},
    {0, 18, 32, 47, 54, 60, 70, 80, 90, 100, 183},
    {0, 10, 26, 40, 47, 54, 64, 74, 84, 94, 178},
    {0, 0, 20, 31, 39, 47, 57, 67, 77, 87, 173},
    {0, 0, 12, 23, 32, 41, 51, 61, 71, 81, 168},
    {0, 0, 0, 15, 25, 35, 45, 55, 65, 75, 163},
    {0, 0, 0, 4, 17, 29, 39, 49, 59, 69, 158},
    {0, 0, 0, 0, 12, 23, 33, 43, 53, 63, 153},
    {0, 0, 0, 0, 1, 16, 26, 36, 46, 56, 148},
    {0, 0, 0, 0, 0, 10, 15, 20, 30, 45, 129},
    {0, 0, 0, 0, 0, 1, 1, 1, 1, 20, 104},
}};

struct AllocationParameters {
  PerBand<IntLanes> boost_eighths;
  /// 0 to 10. Higher values move bits to lower bands.
  IntLanes trim;
  IntLanes total_eighths;
};

struct Allocation {
  /// The bands from this one up are skipped: they have an energy but no shape.
  IntLanes coded_band_count;
  /// What exceeded the caps. It is redistributed while shapes are coded.
  IntLanes excess_eighths;
  PerBand<IntLanes> shape_eighths;
  PerBand<IntLanes> fine_bits;
  /// Whether the band gets a leftover bit only after the other bands.
  PerBand<LaneMask> has_low_priority;
};

/// What the search for an allocation needs of one band, laid out for vector loads.
struct alignas(64) BandConstants {
  /// By quality. The cap follows the static table's last column.
  std::array<uint32_t, kMaxLanes> quality_eighths;
  int tilt_eighths;
  int threshold_eighths;
  int cap_eighths;
};

inline constexpr PerBand<BandConstants> kBandConstants = [] {
  PerBand<BandConstants> bands{};
  for (int band = 0; band < kBandCount; ++band) {
    const int width = get_band_width(band);
    bands[band] = {
        {}, width / 8 * (kBandCount - 1 - band), get_threshold_eighths(band), kCapEighths[band]};
    for (int quality = 0; quality < kQualityCount; ++quality)
      bands[band].quality_eighths[quality] = kStaticAllocation[band][quality] * width / 4;
    bands[band].quality_eighths[kQualityCount] = kCapEighths[band];
  }
  return bands;
}();

/// Applies the thresholds and caps to each of `get_eighths(band)`, and passes the result to
/// `store_eighths(band, eighths)`. Returns the sum of the results.
template <typename GetEighths, typename StoreEighths>
HWY_INLINE IntLanes limit_bands(const GetEighths& get_eighths, const StoreEighths& store_eighths) {
  IntLanes sum{};
  LaneMask has_no_shape = kAllLanes;
#pragma GCC unroll 3
  for (ptrdiff_t band = kBandCount - 1; band >= 0; --band) {
    const IntLanes eighths = get_eighths(band);
    has_no_shape &= eighths < kBandConstants[band].threshold_eighths;
    // Without a shape, a band keeps one bit of fine energy if it can.
    const IntLanes limited = has_no_shape < 0 ? get_min(eighths, 8) & 8
                                              : get_min(eighths, kBandConstants[band].cap_eighths);
    store_eighths(band, limited);
    sum += limited;
  }
  return sum;
}

/// Sets band_eighths to the highest interpolation of the static table that fits in total_eighths.
/// Returns their sum.
HWY_INLINE IntLanes interpolate_allocation(const AllocationParameters& parameters,
                                           IntLanes total_eighths,
                                           PerBand<IntLanes>& band_eighths) {
  PerBand<IntLanes> tilts;
  for (int band = 0; band < kBandCount; ++band)
    tilts[band] =
        multiply_shorts(broadcast_int(kBandConstants[band].tilt_eighths), parameters.trim - 8);
  // A column of the static table, tilted and boosted. `quality` is at least 1.
  const auto get_column = [&](ptrdiff_t band, IntLanes quality) HWY_ATTR {
    const IntLanes base =
        look_up_entries<kMaxLanes>(kBandConstants[band].quality_eighths.data(), quality);
    return (get_max(base + tilts[band], 0) & (base > 0)) + parameters.boost_eighths[band];
  };
  const auto discard_eighths = [](ptrdiff_t, IntLanes) HWY_ATTR {};

  IntLanes quality{};
#pragma GCC unroll 1
  for (int increase = 8; increase > 0; increase /= 2) {
    const IntLanes candidate = get_min(quality + increase, kQualityCount - 1);
    const IntLanes sum = limit_bands(
        [&](ptrdiff_t band) HWY_ATTR { return get_column(band, candidate); }, discard_eighths);
    quality = sum > total_eighths ? quality : candidate;
  }
  PerBand<IntLanes> starts;
  PerBand<IntLanes> spans;
  for (int band = 0; band < kBandCount; ++band) {
    starts[band] = get_column(band, quality) & (quality > 0);
    spans[band] = get_max(get_column(band, quality + 1) - starts[band], 0);
  }
  // A point between the two qualities, in steps of 1/64.
  IntLanes step{};
  const auto interpolate = [&](ptrdiff_t band) HWY_ATTR {
    return starts[band] + (multiply_shorts(step, spans[band]) >> 6);
  };
#pragma GCC unroll 1
  for (int increase = 32; increase > 0; increase /= 2) {
    step += increase;
    step -= (limit_bands(interpolate, discard_eighths) > total_eighths) & increase;
  }
  return limit_bands(interpolate, [&](ptrdiff_t band, IntLanes eighths)
                                      HWY_ATTR { band_eighths[band] = eighths; });
}

/// Spare bits are spread evenly over units of 8 bins, and the remainder goes to the lowest units.
HWY_INLINE IntLanes get_spare_share(int band, IntLanes spare_eighths, IntLanes unit_count) {
  const IntLanes per_unit = divide_by_reciprocal(spare_eighths, 1 / to_floats(unit_count));
  const IntLanes remainder = spare_eighths - multiply_shorts(unit_count, per_unit);
  const int band_units = get_band_width(band) / 8;
  return multiply_shorts(broadcast_int(band_units), per_unit) +
         get_min(get_max(remainder - kBandStart[band] / 8, 0), band_units);
}

/// Divides a band's `eighths`, and the excess of the bands below, between fine energy and shape.
HWY_INLINE void divide_band(int band, IntLanes eighths, Allocation& allocation) {
  const LaneMask is_coded = band < allocation.coded_band_count;
  const IntLanes carried = allocation.excess_eighths;
  const IntLanes capped = get_min(eighths + carried, kCapEighths[band]);
  const IntLanes excess = eighths + carried - capped;

  const int width = get_band_width(band);
  const int log_term = width * kLogWidthEighths[band];
  IntLanes biased = capped + log_term / 2 - 21 * width;
  // The second and third fine bits come earlier than their share.
  biased += biased < 16 * width ? log_term / 4 : (biased < 24 * width) & log_term / 8;
  const IntLanes share =
      divide_by_reciprocal(get_max(biased + 4 * width, 0), 0.125F / static_cast<float>(width));
  const IntLanes fine_bits = get_min(get_min(share, capped >> 3), kMaxFineBits);
  const IntLanes extra_bits = get_min(excess >> 3, kMaxFineBits - fine_bits);
  const LaneMask was_rounded_up =
      excess > 0 ? 8 * extra_bits >= excess - carried
                 : multiply_shorts(broadcast_int(8 * width), fine_bits) >= biased;

  allocation.fine_bits[band] = is_coded ? fine_bits + extra_bits : eighths >> 3;
  allocation.has_low_priority[band] = is_coded ? was_rounded_up : eighths < 8;
  allocation.shape_eighths[band] = capped - 8 * fine_bits;
  allocation.excess_eighths = is_coded ? excess - 8 * extra_bits : carried;
}

/// `code_keep_flag(band, eighths, active)` reads or writes the flag that ends skipping at `band`,
/// which would get `eighths`, and returns it.
template <typename CodeKeepFlag>
HWY_INLINE void compute_allocation(const AllocationParameters& parameters,
                                   CodeKeepFlag code_keep_flag, Allocation& allocation) {
  const IntLanes flag_reserve = (parameters.total_eighths >= 8) & 8;
  const IntLanes total = get_max(parameters.total_eighths, 0) - flag_reserve;
  PerBand<IntLanes> band_eighths;
  IntLanes spare = total - interpolate_allocation(parameters, total, band_eighths);

  LaneMask is_skipping = kAllLanes;
  IntLanes unit_count{};
  allocation.coded_band_count = allocation.excess_eighths = kZeroLanes;
  for (int band = kBandCount - 1; is_any_set(is_skipping); --band) {
    allocation.coded_band_count = is_skipping ? band + 1 : allocation.coded_band_count;
    unit_count = is_skipping ? kBandStart[band + 1] / 8 : unit_count;
    const LaneMask is_required = band == 0 ? kAllLanes : parameters.boost_eighths[band] > 0;
    spare += flag_reserve & is_skipping & is_required;
    is_skipping &= ~is_required;

    const IntLanes eighths = band_eighths[band] + get_spare_share(band, spare, unit_count);
    const LaneMask has_flag = is_skipping & (eighths >= std::max(get_threshold_eighths(band), 16));
    is_skipping &= ~(code_keep_flag(band, eighths, has_flag) & has_flag);
    // A skipped band pays for its flag, and keeps one bit of fine energy if it can.
    const IntLanes kept_eighths = is_skipping ? (eighths >= 8) & 8 : band_eighths[band];
    spare += band_eighths[band] - kept_eighths - (is_skipping & has_flag & 8);
    band_eighths[band] = kept_eighths;
  }
  for (int band = 0; band < kBandCount; ++band) {
    const IntLanes share =
        get_spare_share(band, spare, unit_count) & (band < allocation.coded_band_count);
    divide_band(band, band_eighths[band] + share, allocation);
  }
}

/// The bits that are left after the shapes each refine one band's energy.
struct LeftoverBits {
  /// The index of each band's bit. It exists if it is below `count`.
  PerBand<IntLanes> indices;
  IntLanes count;
};

HWY_INLINE LeftoverBits assign_leftover_bits(const Allocation& allocation,
                                             IntLanes remaining_bits) {
  LeftoverBits bits;
  for (IntLanes& index : bits.indices) index = broadcast_int(kBandCount);
  IntLanes next_index{};
  for (const int low_priority : {0, -1}) {
    for (int band = 0; band < kBandCount; ++band) {
      const LaneMask is_next = (allocation.has_low_priority[band] == low_priority) &
                               (allocation.fine_bits[band] < kMaxFineBits);
      bits.indices[band] = is_next ? next_index : bits.indices[band];
      next_index += is_next & 1;
    }
  }
  bits.count = get_min(get_max(remaining_bits, 0), next_index);
  return bits;
}

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
