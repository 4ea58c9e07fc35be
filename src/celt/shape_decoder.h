#pragma once

#include "celt/allocation.h"
#include "celt/pvq_decoder.h"
#include "celt/range_decoder.h"
#include "celt/time_frequency.h"

namespace cuckoo::celt {

/// A frame that is parsed up to its shapes.
struct ShapeReadJob {
  RangeDecoder decoder;
  Spectrum* spectrum;
  int spread_factor;
  /// The coder position that the shapes must not pass.
  int total_eighths;
  BlockLayout layout;
  Allocation allocation;
};

/// Decodes the band shapes of a batch of frames.
class ShapeDecoder {
 public:
  /// Advances each job's decoder past the shapes, and writes them to its spectrum with a norm of 1
  /// per band.
  void decode_shapes(std::span<ShapeReadJob> jobs);

  CodewordGroup& get_group(const CodebookFamily& family) { return groups_[family.index]; }
  void fill_noise(float* bins, int bin_count, float norm);

 private:
  const Tables& tables_ = get_tables();
  std::array<CodewordGroup, kDimensionCount> groups_{};
  uint32_t noise_seed_ = 0;
};

}  // namespace cuckoo::celt
