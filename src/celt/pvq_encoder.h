#pragma once

#include "celt/tables.h"

namespace cuckoo::celt {

/// Vectors of one dimension, from any bands and frames. Each one occupies a vector lane.
struct alignas(64) VectorGroup {
  std::array<int32_t, kMaxLanes> pulse_counts;
  /// Positions in a Spectrum. The scale of a vector does not matter.
  std::array<const float*, kMaxLanes> inputs;
  std::array<uint32_t*, kMaxLanes> index_outputs;
  int size = 0;

  /// Does nothing if pulse_count is 0.
  void add_vector(const float* input, int pulse_count, uint32_t* index_output) {
    const int lane = size;
    size += pulse_count > 0;
    inputs[lane] = input;
    pulse_counts[lane] = pulse_count;
    index_outputs[lane] = index_output;
  }
};

/// Searches for a codeword in the direction of each vector, writes its index (RFC 6716, section
/// 4.3.4.2), and empties `group`.
void quantize_vectors(const Tables& tables, int dimension, VectorGroup& group);

}  // namespace cuckoo::celt
