#include "celt/allocation.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "celt/allocation.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr int kQualityCount = 11;
constexpr int kPaddedQualityCount = 16;
constexpr int kInterpolationSteps = 64;

/// The static allocation by band and quality. The standard lists it in 1/32 bit per bin.
constexpr auto kStaticEighths = [] {
  PerBand<std::array<int16_t, kPaddedQualityCount>> table = {{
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
  for (int band = 0; band < kBandCount; ++band) {
    for (int16_t& entry : table[band])
      entry = static_cast<int16_t>(entry * get_band_width(band) / 4);
  }
  return table;
}();

/// Counts the candidate allocations whose sum is at most total_eighths, one candidate per lane.
/// Sums increase with the candidate's index, so this equals the standard's bisection.
template <int kCandidateCount, typename Candidates>
HWY_INLINE int count_fitting_candidates(const Candidates& candidates, int total_eighths) {
  const hn::CappedTag<int16_t, kCandidateCount> tag;
  const auto one_bit = hn::Set(tag, 8);
  size_t count = 0;
  for (size_t first = 0; first < kCandidateCount; first += hn::Lanes(tag)) {
    auto sum = hn::Zero(tag);
    auto has_shape = hn::FirstN(tag, 0);
#pragma GCC unroll 21
    for (int band = kBandCount - 1; band >= 0; --band) {
      const auto eighths = candidates.get_eighths(tag, band, first);
      has_shape = hn::Or(has_shape, hn::Gt(eighths, hn::Set(tag, get_threshold_eighths(band) - 1)));
      const auto capped = hn::Min(eighths, hn::Set(tag, kCapEighths[band]));
      const auto fine_only = hn::IfThenZeroElse(hn::Lt(eighths, one_bit), one_bit);
      sum = hn::SaturatedAdd(sum, hn::IfThenElse(has_shape, capped, fine_only));
    }
    count += hn::CountTrue(tag, hn::Lt(sum, hn::Set(tag, total_eighths + 1)));
  }
  return static_cast<int>(count);
}

/// The columns of the static table, tilted and boosted.
struct QualityCandidates {
  const AllocationParameters& parameters;

  [[nodiscard]] int get_tilt(int band) const {
    return get_band_width(band) / 8 * (kBandCount - 1 - band) * (parameters.trim - 8);
  }

  template <typename Tag>
  HWY_INLINE hn::Vec<Tag> get_eighths(Tag tag, int band, size_t first) const {
    const auto base = hn::LoadU(tag, &kStaticEighths[band][first]);
    const auto tilted = hn::Max(hn::Add(base, hn::Set(tag, get_tilt(band))), hn::Zero(tag));
    return hn::Add(hn::IfThenZeroElse(hn::Eq(base, hn::Zero(tag)), tilted),
                   hn::Set(tag, parameters.boost_eighths[band]));
  }

  /// An end point of the interpolation. Quality 0 has no boost, and the caps follow the last one.
  [[nodiscard]] int get_end_point(int band, int quality) const {
    const int base = quality < kQualityCount ? kStaticEighths[band][quality] : kCapEighths[band];
    return (base > 0 ? std::max(base + get_tilt(band), 0) : 0) +
           (quality > 0 ? parameters.boost_eighths[band] : 0);
  }
};

/// The steps between two adjacent qualities.
struct InterpolationCandidates {
  PerBand<int> start;
  PerBand<int> span;

  template <typename Tag>
  HWY_INLINE hn::Vec<Tag> get_eighths(Tag tag, int band, size_t first) const {
    const auto fraction_q15 = hn::ShiftLeft<9>(hn::Add(hn::Iota(tag, 0), hn::Set(tag, first)));
    return hn::Add(hn::Set(tag, start[band]),
                   hn::MulHigh(hn::Set(tag, 2 * span[band]), fraction_q15));
  }
};

int interpolate_allocation(const AllocationParameters& parameters, int total_eighths,
                           PerBand<int>& band_eighths) {
  const QualityCandidates qualities{parameters};
  // The padding columns equal quality 0, so they are counted whenever it fits.
  const int quality =
      std::max(count_fitting_candidates<kPaddedQualityCount>(qualities, total_eighths) -
                   (kPaddedQualityCount - kQualityCount) - 1,
               0);
  InterpolationCandidates steps;
#pragma GCC unroll 21
  for (int band = 0; band < kBandCount; ++band) {
    steps.start[band] = qualities.get_end_point(band, quality);
    steps.span[band] = std::max(qualities.get_end_point(band, quality + 1) - steps.start[band], 0);
  }
  const int step =
      std::max(count_fitting_candidates<kInterpolationSteps>(steps, total_eighths) - 1, 0);

  int sum = 0;
  bool has_shape = false;
#pragma GCC unroll 21
  for (int band = kBandCount - 1; band >= 0; --band) {
    const int eighths = steps.start[band] + (step * steps.span[band] >> 6);
    has_shape |= eighths >= get_threshold_eighths(band);
    band_eighths[band] = has_shape ? std::min(eighths, kCapEighths[band]) : 8 * (eighths >= 8);
    sum += band_eighths[band];
  }
  return sum;
}

/// Divides `eighths`, which is within the band's cap, between fine energy and shape.
HWY_INLINE void divide_band(int band, int eighths, Allocation& allocation) {
  const int width = get_band_width(band);
  const int log_term = width * kLogWidthEighths[band];
  int biased = eighths + log_term / 2 - 21 * width;
  // The second and third fine bits come earlier than their share.
  biased += log_term / 8 * ((biased < 16 * width) + (biased < 24 * width));
  const int rounded_share = std::max(biased + 4 * width, 0) / (8 * width);
  const int fine_bits = std::min(std::min(rounded_share, eighths >> 3), kMaxFineBits);
  allocation.fine_bits[band] = fine_bits;
  allocation.leftover_priority[band] = fine_bits * 8 * width >= biased;
  allocation.shape_eighths[band] = eighths - 8 * fine_bits;
}

void divide_allocation(int spare_eighths, Allocation& allocation) {
  const int coded_band_count = allocation.coded_band_count;
  const int unit_count = kBandStart[coded_band_count] / 8;
  const int spare_per_unit = spare_eighths / unit_count;
  const int remainder = spare_eighths % unit_count;
  int carried = 0;
#pragma GCC unroll 21
  for (int band = 0; band < kBandCount; ++band) {
    if (band >= coded_band_count) {
      allocation.fine_bits[band] = allocation.shape_eighths[band] >> 3;
      allocation.leftover_priority[band] = allocation.fine_bits[band] == 0;
      allocation.shape_eighths[band] = 0;
      continue;
    }
    const int band_units = get_band_width(band) / 8;
    const int eighths = allocation.shape_eighths[band] + carried + spare_per_unit * band_units +
                        std::min(std::max(remainder - kBandStart[band] / 8, 0), band_units);
    int excess = std::max(eighths - kCapEighths[band], 0);
    divide_band(band, eighths - excess, allocation);
    if (excess > 0) [[unlikely]] {
      const int extra_bits = std::min(excess >> 3, kMaxFineBits - allocation.fine_bits[band]);
      allocation.fine_bits[band] += extra_bits;
      allocation.leftover_priority[band] = 8 * extra_bits >= excess - carried;
      excess -= 8 * extra_bits;
    }
    carried = excess;
  }
  allocation.excess_eighths = carried;
}

}  // namespace
}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace cuckoo::celt {

HWY_EXPORT(interpolate_allocation);
int interpolate_allocation(const AllocationParameters& parameters, int total_eighths,
                           PerBand<int>& band_eighths) {
  return HWY_DYNAMIC_DISPATCH(interpolate_allocation)(parameters, total_eighths, band_eighths);
}

HWY_EXPORT(divide_allocation);
void divide_allocation(int spare_eighths, Allocation& allocation) {
  HWY_DYNAMIC_DISPATCH(divide_allocation)(spare_eighths, allocation);
}

}  // namespace cuckoo::celt
#endif
