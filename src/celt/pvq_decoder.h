#pragma once

#include "celt/tables.h"

namespace cuckoo::celt {

/// Codewords of one dimension, from any bands and frames. Each one occupies a vector lane.
struct alignas(64) CodewordGroup {
  std::array<uint32_t, kMaxLanes> indices;
  /// One byte each, from the lowest: the pulse count, the number of time blocks, and f_r of section
  /// 4.3.4.3, which is 0 for no spreading.
  std::array<int32_t, kMaxLanes> parameters;
  std::array<float, kMaxLanes> norms;
  std::array<float*, kMaxLanes> outputs;
  int size = 0;
};

/// Writes the scaled and spread vector of each codeword (RFC 6716, sections 4.3.4.2 and 4.3.4.3)
/// to its output, and empties `group`.
void decode_codewords(const Tables& tables, int dimension, CodewordGroup& group);

}  // namespace cuckoo::celt
