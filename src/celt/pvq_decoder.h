#pragma once

#include "celt/tables.h"

namespace cuckoo::celt {

/// Codewords of one dimension, from any bands and frames. Each one occupies a vector lane.
struct alignas(64) CodewordGroup {
  std::array<uint32_t, kMaxLanes> indices;
  std::array<int32_t, kMaxLanes> pulse_counts;
  std::array<int32_t, kMaxLanes> block_counts;
  /// f_r of section 4.3.4.3, or 0 for no spreading.
  std::array<int32_t, kMaxLanes> spread_factors;
  std::array<float, kMaxLanes> norms;
  std::array<float*, kMaxLanes> outputs;
  int size = 0;
};

/// Writes the scaled and spread vector of each codeword (RFC 6716, sections 4.3.4.2 and 4.3.4.3)
/// to its output, and empties `group`.
void decode_codewords(const Tables& tables, int dimension, CodewordGroup& group);

}  // namespace cuckoo::celt
