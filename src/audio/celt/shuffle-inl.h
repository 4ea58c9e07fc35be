#if defined(CUCKOO_CELT_SHUFFLE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_SHUFFLE_INL_H
#undef CUCKOO_CELT_SHUFFLE_INL_H
#else
#define CUCKOO_CELT_SHUFFLE_INL_H
#endif

#include <utility>

#include "audio/celt/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

using LaneSequence = std::make_integer_sequence<int, kLanes>;

/// Lane i of the result is element kGetIndex(i, kArguments...) of the operands' concatenation.
template <auto kGetIndex, int... kArguments, typename Vector, int... kLaneIndices>
HWY_INLINE Vector shuffle_pair(Vector first, Vector second,
                               std::integer_sequence<int, kLaneIndices...>) {
  const FloatLanes lanes =
      __builtin_shufflevector(as_floats(as_ints(first)), as_floats(as_ints(second)),
                              kGetIndex(kLaneIndices, kArguments...)...);
  return __builtin_bit_cast(Vector, lanes);
}

constexpr int get_exchanged_index(int lane, int distance) { return lane ^ distance; }

/// The bitwise OR of all lanes.
template <int kDistance = kLanes / 2>
HWY_INLINE int32_t combine_bits(IntLanes lanes) {
  if constexpr (kDistance == 0) {
    return lanes[0];
  } else {
    return combine_bits<kDistance / 2>(
        lanes | shuffle_pair<get_exchanged_index, kDistance>(lanes, lanes, LaneSequence()));
  }
}

/// Rows that are 1 or 2 apart interleave their elements within 128 bits, which is the fastest kind
/// of shuffle. Rows that are further apart exchange blocks of `distance` elements.
constexpr int get_transposed_index(int lane, int distance, int output_index) {
  if (distance < 4) return lane % 2 * kLanes + lane / 4 * 4 + lane % 4 / 2 + 2 * output_index;
  return ((lane & distance) != 0 ? kLanes - distance : 0) + lane + distance * output_index;
}

template <int kDistance, typename Vector>
HWY_INLINE void transpose_row_pairs([[maybe_unused]] Vector* rows) {
  if constexpr (kDistance < kLanes) {
#pragma GCC unroll 16
    for (int i = 0; i < kLanes; ++i) {
      if ((i & kDistance) != 0) continue;
      const Vector first = rows[i];
      Vector& second = rows[i + kDistance];
      rows[i] = shuffle_pair<get_transposed_index, kDistance, 0>(first, second, LaneSequence());
      second = shuffle_pair<get_transposed_index, kDistance, 1>(first, second, LaneSequence());
    }
  }
}

/// Transposes a square matrix of kLanes rows in place.
template <typename Vector>
HWY_INLINE void transpose_square(Vector* rows) {
  static_assert(kLanes != 2 && kLanes <= 16);
  transpose_row_pairs<2>(rows);
  transpose_row_pairs<1>(rows);
  transpose_row_pairs<4>(rows);
  transpose_row_pairs<8>(rows);
}

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
