#pragma once

#include "celt/allocation.h"
#include "celt/pvq_decoder.h"
#include "celt/range_decoder.h"

namespace cuckoo::celt {

/// What the symbols before a frame's shapes determine about them.
struct ShapeParameters {
  const Allocation& allocation;
  const PerBand<uint8_t>& block_counts;
  int spread_factor;
  /// The coder position that the shapes must not pass.
  int total_eighths;
};

/// Decodes the band shapes of a batch of frames. It reads symbols frame by frame, and expands
/// codewords in vectors that span the batch.
class ShapeDecoder {
 public:
  /// After finish_batch(), each band of `spectrum` holds its shape, with a norm of 1. Returns
  /// `decoder` positioned after the shapes.
  RangeDecoder read_shapes(const ShapeParameters& parameters, RangeDecoder decoder,
                           Spectrum& spectrum);
  void finish_batch();

  CodewordGroup& get_group(const CodebookFamily& family) { return groups_[family.index]; }
  void fill_noise(float* bins, int bin_count, float norm);

 private:
  const Tables& tables_ = get_tables();
  std::array<CodewordGroup, kDimensionCount> groups_{};
  uint32_t noise_seed_ = 0;
};

}  // namespace cuckoo::celt
