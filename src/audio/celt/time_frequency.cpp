#include "audio/celt/time_frequency.h"

#include <algorithm>
#include <bit>
#include <numbers>
#include <span>

#include "audio/celt/vector_math.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "audio/celt/time_frequency.cpp"
#include <hwy/foreach_target.h>

#include "audio/celt/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {
namespace {

/// Each group of `size` consecutive bins is a matrix times one element of each coded block.
struct alignas(64) BlockMatrix {
  /// Element i of a group comes from block order[i]. Hadamard butterflies follow, with each bit of
  /// stride_mask as a stride.
  constexpr BlockMatrix(std::initializer_list<int> order, unsigned stride_mask,
                        bool is_interleaved = false)
      : size(static_cast<int>(order.size())), is_interleaved(is_interleaved) {
    for (unsigned bin = 0; bin < kMaxLanes; ++bin) {
      const unsigned group = bin % kLanes / size;
      input_lanes[bin] = static_cast<int32_t>(is_interleaved ? group * size : group);
      for (unsigned i = 0; i < order.size(); ++i) {
        float weight = ((bin % size ^ i) & ~stride_mask) == 0 ? 1 : 0;
        for (int level = 0; level < std::popcount(stride_mask); ++level)
          weight /= std::numbers::sqrt2_v<float>;
        weights[order.begin()[i]][bin] =
            std::popcount(bin & i & stride_mask) % 2 == 0 ? weight : -weight;
      }
    }
  }

  /// By block and by bin modulo kMaxLanes.
  float weights[16][kMaxLanes]{};
  int32_t input_lanes[kMaxLanes]{};
  int size;
  /// Whether the coded blocks are interleaved already, instead of consecutive.
  bool is_interleaved;
};

// By log2 of the coded block count. The parts of a long block are coded in sequency order.
constexpr BlockMatrix kLongMatrices[] = {
    {{0}, 0}, {{1, 0}, 1}, {{3, 0, 2, 1}, 3}, {{7, 0, 4, 3, 6, 1, 5, 2}, 7}};
constexpr BlockMatrix kShortMatrices[] = {
    {{0, 1, 2, 3, 4, 5, 6, 7}, 7, true},
    {{0, 1, 2, 3, 4, 5, 6, 7}, 3},
    {{0, 1, 2, 3, 4, 5, 6, 7}, 1},
    {{0, 1, 2, 3, 4, 5, 6, 7}, 0},
    {{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}, 8}};

/// `size` is matrix.size. `coded` must be followed by kLanes readable floats.
HWY_INLINE void restore_band(const BlockMatrix& matrix, unsigned size, const float* coded,
                             std::span<float> band) {
  const int log_size = std::countr_zero(size);
  const size_t block_stride = matrix.is_interleaved ? 1 : band.size() >> log_size;
  const size_t group_stride = matrix.is_interleaved ? size : 1;
  const auto lanes = hn::SetTableIndices(kFloats, matrix.input_lanes);
  for (size_t bin = 0; bin < band.size(); bin += kLanes) {
    const float* input = coded + (bin >> log_size) * group_stride;
    Floats sum = hn::Zero(kFloats);
    for (unsigned block = 0; block < size; ++block) {
      sum =
          hn::MulAdd(hn::TableLookupLanes(hn::LoadU(kFloats, input + block * block_stride), lanes),
                     hn::Load(kFloats, &matrix.weights[block][bin % kMaxLanes]), sum);
    }
    store_first_lanes(sum, static_cast<int>(band.size() - bin), &band[bin]);
  }
}

void undo_resolution_changes(const BlockLayout& layout, Spectrum& spectrum) {
  Spectrum coded;
  scale_samples(spectrum.bins, 1, coded.bins.data());
  for (int band = 0; band < kBandCount; ++band) {
    const int index = std::countr_zero(layout.block_counts[band]);
    if (!layout.has_short_blocks && index == 0) continue;
    const BlockMatrix& matrix =
        layout.has_short_blocks ? kShortMatrices[index] : kLongMatrices[index];
    const auto bins = std::span(spectrum.bins).subspan(kBandStart[band], get_band_width(band));
    const float* input = &coded.bins[kBandStart[band]];
    // A constant size lets the compiler unroll the usual cases.
    if (matrix.size == 4) {
      restore_band(matrix, 4, input, bins);
    } else if (matrix.size == 8) {
      restore_band(matrix, 8, input, bins);
    } else {
      restore_band(matrix, matrix.size, input, bins);
    }
  }
}

}  // namespace
}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace cuckoo::celt {

HWY_EXPORT(undo_resolution_changes);
void undo_resolution_changes(const BlockLayout& layout, Spectrum& spectrum) {
  HWY_DYNAMIC_DISPATCH(undo_resolution_changes)(layout, spectrum);
}

}  // namespace cuckoo::celt
#endif
