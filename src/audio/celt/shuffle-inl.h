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

template <int kDistance, int kRowCount = kLanes, typename Vector>
HWY_INLINE void transpose_row_pairs([[maybe_unused]] Vector* rows) {
  if constexpr (kDistance < kLanes) {
#pragma GCC unroll 16
    for (int i = 0; i < kRowCount; ++i) {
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

/// Sets bands[band][lane] to (*get_values(lane))[band].
template <typename GetValues>
HWY_INLINE void load_bands(const GetValues& get_values, PerBand<FloatLanes>& bands) {
  for (int end = kLanes; end < kBandCount + kLanes; end += kLanes) {
    const int first = std::min(end, kBandCount) - kLanes;
    FloatLanes square[kLanes];
    for (int lane = 0; lane < kLanes; ++lane)
      square[lane] = load_floats(&(*get_values(lane))[first]);
    transpose_square(square);
    for (int i = 0; i < kLanes; ++i) bands[first + i] = square[i];
  }
}

/// The inverse of load_bands, for the first lane_count lanes.
template <typename GetValues>
HWY_INLINE void store_bands(const PerBand<FloatLanes>& bands, ptrdiff_t lane_count,
                            const GetValues& get_values) {
  for (int end = kLanes; end < kBandCount + kLanes; end += kLanes) {
    const int first = std::min(end, kBandCount) - kLanes;
    FloatLanes square[kLanes];
    for (int i = 0; i < kLanes; ++i) square[i] = bands[first + i];
    transpose_square(square);
    for (int lane = 0; lane < kLanes && lane < lane_count; ++lane)
      store_floats(square[lane], &(*get_values(lane))[first]);
  }
}

// Each lane can have its own array. The functions below move kTileSize consecutive elements of all
// arrays to or from as many vectors. Their loads and stores of 128 bits do half of the
// transposition.
inline constexpr int kTileSize = 4;
using Tile = FloatLanes[kTileSize];

/// The start of each lane's array, as an index. One base and indices in memory spare 16 registers.
struct LaneOffsets {
  HWY_INLINE explicit LaneOffsets(IntLanes offsets) {
    hn::Store(to_highway(as_uints(offsets)), kUints, values);
  }
  /// Otherwise GCC extracts each lane with a shuffle, and spills what it hoists out of loops.
  HWY_INLINE void force_reload() { asm("" : "+m"(values)); }

  HWY_ALIGN uint32_t values[kLanes];
};

/// Concatenates kTileSize elements from every fourth of `offsets`.
HWY_INLINE Floats load_tile_rows(const float* base, const uint32_t* offsets) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3  // A masked broadcast from memory needs no shuffle.
  __m512 rows = _mm512_castps128_ps512(_mm_loadu_ps(base + offsets[0]));
  for (int lane = kTileSize; lane < kLanes; lane += kTileSize)
    rows = _mm512_mask_broadcast_f32x4(rows, 0xF << lane, _mm_loadu_ps(base + offsets[lane]));
  return {rows};
#elif HWY_MAX_BYTES > 16
  constexpr hn::Half<FloatTag> kHalf;
  return hn::Combine(kFloats, hn::LoadU(kHalf, base + offsets[kTileSize]),
                     hn::LoadU(kHalf, base + offsets[0]));
#else
  return hn::LoadU(kFloats, base + offsets[0]);
#endif
}

/// The inverse of load_tile_rows.
template <int kLane = 0, typename Vector>
HWY_INLINE void store_tile_rows(Vector rows, float* base, const uint32_t* offsets) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3  // An extraction to memory needs no shuffle.
  _mm_storeu_ps(base + offsets[kLane], _mm512_extractf32x4_ps(rows, kLane / kTileSize));
#else
  const auto row = __builtin_shufflevector(rows, rows, kLane, kLane + 1, kLane + 2, kLane + 3);
  __builtin_memcpy(base + offsets[kLane], &row, sizeof row);
#endif
  if constexpr (kLane + kTileSize < kLanes) store_tile_rows<kLane + kTileSize>(rows, base, offsets);
}

/// Sets tile[i][lane] to base[offsets.values[lane] + i].
HWY_INLINE void load_tile(const float* base, LaneOffsets& offsets, Tile& tile) {
  offsets.force_reload();
#if HWY_TARGET == HWY_SCALAR
  for (int i = 0; i < kTileSize; ++i) tile[i][0] = base[offsets.values[0] + i];
#else
  for (int i = 0; i < kTileSize; ++i)
    tile[i] = as_floats(as_ints(load_tile_rows(base, offsets.values + i)));
  transpose_row_pairs<2, kTileSize>(tile);
  transpose_row_pairs<1, kTileSize>(tile);
#endif
}

/// The inverse of load_tile. It overwrites `tile`.
HWY_INLINE void store_tile(Tile& tile, float* base, LaneOffsets& offsets) {
  offsets.force_reload();
#if HWY_TARGET == HWY_SCALAR
  for (int i = 0; i < kTileSize; ++i) base[offsets.values[0] + i] = tile[i][0];
#else
  transpose_row_pairs<2, kTileSize>(tile);
  transpose_row_pairs<1, kTileSize>(tile);
  for (int i = 0; i < kTileSize; ++i) store_tile_rows(tile[i], base, offsets.values + i);
#endif
}

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
