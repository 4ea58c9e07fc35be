#include "celt/time_frequency.h"

#include <algorithm>
#include <numbers>
#include <span>

namespace cuckoo::celt {
namespace {

/// One level of the Hadamard transform, between elements that are kStride apart.
template <int kStride>
void apply_butterflies(std::span<float> band) {
  constexpr float kScale = std::numbers::sqrt2_v<float> / 2;
  for (size_t first = 0; first < band.size(); first += 2 * kStride) {
    float* pairs = &band[first];
    for (int i = 0; i < kStride; ++i) {
      const float difference = pairs[i] - pairs[i + kStride];
      pairs[i] = (pairs[i] + pairs[i + kStride]) * kScale;
      pairs[i + kStride] = difference * kScale;
    }
  }
}

/// Interleaves consecutive blocks. Element i of each output group comes from block order[i].
template <size_t kBlockCount>
void interleave_blocks(std::span<float> band, const int (&order)[kBlockCount]) {
  std::array<float, kMaxBandWidth> blocks;
  std::ranges::copy(band, blocks.begin());
  const size_t block_size = band.size() / kBlockCount;
  for (size_t group = 0; group < block_size; ++group) {
    for (size_t i = 0; i < kBlockCount; ++i) {
      band[group * kBlockCount + i] = blocks[order[i] * block_size + group];
    }
  }
}

/// The blocks are coded in sequency order.
void restore_long_block(std::span<float> band, int block_count) {
  if (block_count == 2) interleave_blocks(band, {1, 0});
  if (block_count == 4) interleave_blocks(band, {3, 0, 2, 1});
  if (block_count == 8) interleave_blocks(band, {7, 0, 4, 3, 6, 1, 5, 2});
  if (block_count >= 8) apply_butterflies<4>(band);
  if (block_count >= 4) apply_butterflies<2>(band);
  if (block_count >= 2) apply_butterflies<1>(band);
}

void restore_short_blocks(std::span<float> band, int block_count) {
  if (block_count == 16) {
    interleave_blocks(band, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15});
    apply_butterflies<8>(band);
    return;
  }
  if (block_count > 1) interleave_blocks(band, {0, 1, 2, 3, 4, 5, 6, 7});
  if (block_count <= 4) apply_butterflies<1>(band);
  if (block_count <= 2) apply_butterflies<2>(band);
  if (block_count <= 1) apply_butterflies<4>(band);
}

}  // namespace

void undo_resolution_changes(const BlockLayout& layout, Spectrum& spectrum) {
  for (int band = 0; band < kBandCount; ++band) {
    const auto bins = std::span(spectrum.bins).subspan(kBandStart[band], get_band_width(band));
    if (layout.has_short_blocks) {
      restore_short_blocks(bins, layout.block_counts[band]);
    } else {
      restore_long_block(bins, layout.block_counts[band]);
    }
  }
}

}  // namespace cuckoo::celt
