#if defined(CUCKOO_CELT_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_LANES_INL_H
#undef CUCKOO_CELT_LANES_INL_H
#else
#define CUCKOO_CELT_LANES_INL_H
#endif

#include <bit>
#include <numbers>

#include "audio/celt/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

// Symbols are coded for kLanes frames at once, one frame per lane. That code uses the compiler's
// vector types, because their operators, including ?:, keep it as readable as scalar code.
using IntLanes [[gnu::vector_size(4 * kLanes)]] = int32_t;
using UintLanes [[gnu::vector_size(4 * kLanes)]] = uint32_t;
using FloatLanes [[gnu::vector_size(4 * kLanes)]] = float;
/// The result of a comparison: -1 where it holds, and 0 elsewhere.
using LaneMask = IntLanes;

inline constexpr IntLanes kZeroLanes{};
inline constexpr LaneMask kAllLanes = ~kZeroLanes;

HWY_INLINE Ints to_highway(IntLanes lanes) { return __builtin_bit_cast(Ints, lanes); }
HWY_INLINE Uints to_highway(UintLanes lanes) { return __builtin_bit_cast(Uints, lanes); }
HWY_INLINE Floats to_highway(FloatLanes lanes) { return __builtin_bit_cast(Floats, lanes); }
template <typename Vector>
HWY_INLINE IntLanes as_ints(Vector bits) {
  return __builtin_bit_cast(IntLanes, bits);
}
HWY_INLINE UintLanes as_uints(IntLanes bits) { return __builtin_bit_cast(UintLanes, bits); }
HWY_INLINE FloatLanes as_floats(IntLanes bits) { return __builtin_bit_cast(FloatLanes, bits); }
HWY_INLINE FloatLanes to_floats(IntLanes values) {
  return __builtin_convertvector(values, FloatLanes);
}
/// Rounds toward zero.
HWY_INLINE IntLanes to_ints(FloatLanes values) { return __builtin_convertvector(values, IntLanes); }

/// Neither needs alignment.
HWY_INLINE FloatLanes load_floats(const float* input) {
  return as_floats(as_ints(hn::LoadU(kFloats, input)));
}
HWY_INLINE void store_floats(FloatLanes values, float* output) {
  hn::StoreU(to_highway(values), kFloats, output);
}

HWY_INLINE IntLanes broadcast_int(int value) { return kZeroLanes + value; }
HWY_INLINE IntLanes get_lane_indices() { return as_ints(hn::Iota(kInts, 0)); }
/// It has less latency than a comparison, whose result passes through a mask register.
HWY_INLINE LaneMask is_negative(IntLanes values) { return values >> 31; }
HWY_INLINE bool is_any_set(LaneMask mask) {
  return !hn::AllFalse(kInts, hn::MaskFromVec(to_highway(mask)));
}

// GCC compiles the equivalent ?: to a comparison and a blend, which have three times the latency.
// With one lane, however, GCC 12 has miscompiled Highway's functions for a constant float.
template <typename Vector, typename VectorOrScalar>
HWY_INLINE Vector get_min(Vector left, VectorOrScalar right) {
  if constexpr (kLanes == 1) return left[0] < (right - Vector{})[0] ? left : right - Vector{};
  return __builtin_bit_cast(Vector, hn::Min(to_highway(left), to_highway(right - Vector{})));
}
template <typename Vector, typename VectorOrScalar>
HWY_INLINE Vector get_max(Vector left, VectorOrScalar right) {
  if constexpr (kLanes == 1) return left[0] > (right - Vector{})[0] ? left : right - Vector{};
  return __builtin_bit_cast(Vector, hn::Max(to_highway(left), to_highway(right - Vector{})));
}

/// Adds 1 to `values` where left > right.
HWY_INLINE IntLanes increment_if_greater(IntLanes values, IntLanes left, IntLanes right) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3  // GCC would convert the mask register to a vector.
  return as_ints(_mm512_mask_sub_epi32(to_highway(values).raw,
                                       hn::Gt(to_highway(left), to_highway(right)).raw,
                                       to_highway(values).raw, to_highway(kAllLanes).raw));
#else
  return values - (left > right);
#endif
}

/// The product of `left` in [0, 2^15) and `right` in [-2^15, 2^15). On x86 it has half the cost of
/// a general one.
template <typename VectorOrScalar>
HWY_INLINE IntLanes multiply_shorts(IntLanes left, VectorOrScalar right) {
  const IntLanes factor = right - kZeroLanes;
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  return as_ints(_mm512_madd_epi16(to_highway(left).raw, to_highway(factor).raw));
#elif HWY_TARGET == HWY_AVX2
  return as_ints(_mm256_madd_epi16(to_highway(left).raw, to_highway(factor).raw));
#else
  return left * factor;
#endif
}

HWY_INLINE FloatLanes get_magnitude(FloatLanes values) {
  return as_floats(as_ints(hn::Abs(to_highway(values))));
}

HWY_INLINE FloatLanes compute_square_root(FloatLanes values) {
  return as_floats(as_ints(hn::Sqrt(to_highway(values))));
}

/// Returns 2^log_norm with a relative error under 3e-7.
HWY_INLINE FloatLanes compute_band_norm(FloatLanes log_norm) {
  // The limits keep squares of coefficients finite and normal.
  const FloatLanes exponent = get_min(get_max(log_norm, -40.0F), 17.0F);
  const IntLanes whole = to_ints(exponent + 127.5F);
  const FloatLanes fraction = (exponent - to_floats(whole - 127)) * std::numbers::ln2_v<float>;
  FloatLanes series = FloatLanes{} + 1.0F / 720;
  for (const float factorial : {120.0F, 24.0F, 6.0F, 2.0F, 1.0F, 1.0F})
    series = series * fraction + 1 / factorial;
  return series * as_floats(whole << 23);
}

/// Exact integer division of a `dividend` in [0, 2^22], given the divisor's reciprocal.
template <typename VectorOrScalar>
HWY_INLINE IntLanes divide_by_reciprocal(IntLanes dividend, VectorOrScalar reciprocal) {
  return to_ints((to_floats(dividend) + 0.5F) * reciprocal);
}

/// Loads a little-endian word from each of byte_offsets.
HWY_INLINE IntLanes gather_words(const void* base, IntLanes byte_offsets) {
  static_assert(std::endian::native == std::endian::little);
#if HWY_TARGET == HWY_SCALAR  // Its gather requires aligned words.
  IntLanes word;
  __builtin_memcpy(&word, static_cast<const char*>(base) + byte_offsets[0], sizeof word);
  return word;
#else
  return as_ints(
      hn::GatherOffset(kInts, static_cast<const int32_t*>(base), to_highway(byte_offsets)));
#endif
}

/// Sets rows[row_indices[lane]][lane] in each lane.
HWY_INLINE void scatter_rows(IntLanes values, IntLanes* rows, IntLanes row_indices) {
  hn::ScatterIndex(to_highway(values), kInts, reinterpret_cast<int32_t*>(rows),
                   to_highway(row_indices * kLanes + get_lane_indices()));
}

/// Returns table[indices], for indices below kEntryCount, which is a power of 2. It reads at least
/// kLanes entries. Up to four permutations are faster than a gather.
template <int kEntryCount>
HWY_INLINE IntLanes look_up_entries(const uint32_t* table, IntLanes indices) {
  const auto* entries = reinterpret_cast<const int32_t*>(table);
  if constexpr (kEntryCount == 1) {
    return broadcast_int(entries[0]);
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3  // Highway 1.0 has no permutation of two vectors.
  } else if constexpr (kEntryCount == 2 * kLanes) {
    return as_ints(_mm512_permutex2var_epi32(hn::LoadU(kInts, entries).raw, to_highway(indices).raw,
                                             hn::LoadU(kInts, entries + kLanes).raw));
#elif HWY_TARGET == HWY_AVX2  // On Zen 3, a permutation within 128 bits has half the cost.
  } else if constexpr (kEntryCount <= 4) {
    return as_ints(_mm256_permutevar_ps(hn::BitCast(kFloats, hn::LoadDup128(kInts, entries)).raw,
                                        to_highway(indices).raw));
#endif
  } else if constexpr (kEntryCount <= kLanes) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
    // The instruction ignores the high bits of an index, which IndicesFromVec would reject.
    const decltype(hn::IndicesFromVec(kInts, Ints())) lanes{to_highway(indices).raw};
#else
    const auto lanes = hn::IndicesFromVec(kInts, to_highway(indices & (kLanes - 1)));
#endif
    return as_ints(hn::TableLookupLanes(hn::LoadU(kInts, entries), lanes));
  } else if constexpr (kEntryCount <= 4 * kLanes) {
    constexpr int kHalf = kEntryCount / 2;
    const IntLanes upper = look_up_entries<kHalf>(table + kHalf, indices);
    const IntLanes lower = look_up_entries<kHalf>(table, indices);
    return as_ints(hn::IfNegativeThenElse(to_highway(indices << std::countl_zero(unsigned{kHalf})),
                                          to_highway(upper), to_highway(lower)));
  } else {
    return gather_words(table, 4 * indices);
  }
}

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
