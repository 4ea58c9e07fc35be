// Vector types and helpers. Highway includes this file once per target, hence the toggled guard.
#if defined(CUCKOO_CELT_SIMD_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_SIMD_INL_H
#undef CUCKOO_CELT_SIMD_INL_H
#else
#define CUCKOO_CELT_SIMD_INL_H
#endif

#include <hwy/highway.h>

#include "audio/celt/mode.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

using FloatTag = hn::CappedTag<float, kMaxLanes>;
inline constexpr FloatTag kFloats;
inline constexpr hn::RebindToSigned<FloatTag> kInts;
inline constexpr hn::RebindToUnsigned<FloatTag> kUints;
inline constexpr int kLanes = hn::MaxLanes(kFloats);
using Floats = hn::Vec<FloatTag>;
using Ints = hn::Vec<hn::RebindToSigned<FloatTag>>;
using Uints = hn::Vec<hn::RebindToUnsigned<FloatTag>>;

HWY_INLINE Floats broadcast_float(float value) { return hn::Set(kFloats, value); }
HWY_INLINE float sum_lanes(Floats vector) { return hn::GetLane(hn::SumOfLanes(kFloats, vector)); }
HWY_INLINE int get_max_lane(Ints vector) { return hn::GetLane(hn::MaxOfLanes(kInts, vector)); }

/// Stores the lanes below `count`. It avoids masks where possible, as they are slow before AVX-512.
HWY_INLINE void store_first_lanes(Floats values, int count, float* output) {
  if (count >= kLanes) {
    hn::StoreU(values, kFloats, output);
  } else if (count > 0) {
    hn::BlendedStore(values, hn::FirstN(kFloats, count), kFloats, output);
  }
}

/// Returns table[indices % (kVectorCount * kLanes)], for a kVectorCount of 1 or
/// kMaxPermutedVectors.
template <int kVectorCount>
HWY_INLINE Uints permute_entries(const uint32_t* table, Ints indices) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3  // Highway 1.0 has no permutation of two vectors.
  if (kVectorCount == 1)
    return {_mm512_permutexvar_epi32(indices.raw, hn::Load(kUints, table).raw)};
  return {_mm512_permutex2var_epi32(hn::Load(kUints, table).raw, indices.raw,
                                    hn::Load(kUints, table + kLanes).raw)};
#else
  const auto lanes = hn::IndicesFromVec(kUints, hn::And(indices, hn::Set(kInts, kLanes - 1)));
  return hn::TableLookupLanes(hn::Load(kUints, table), lanes);
#endif
}
inline constexpr int kMaxPermutedVectors = HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3 ? 2 : 1;

/// Returns table[indices], for indices up to max_index. Permutations are faster than a gather. A
/// table of more than kMaxLanes entries must be padded to a multiple of 2 * kMaxLanes.
HWY_INLINE Uints look_up_lanes(const uint32_t* table, Ints indices, int max_index) {
  if (max_index < kLanes) return permute_entries<1>(table, indices);
  constexpr int kStep = kMaxPermutedVectors * kLanes;
  Uints result = permute_entries<kMaxPermutedVectors>(table, indices);
  for (int first = kStep; first <= max_index; first += kStep) {
    const auto is_reached = hn::RebindMask(kUints, hn::Gt(indices, hn::Set(kInts, first - 1)));
    result = hn::IfThenElse(is_reached,
                            permute_entries<kMaxPermutedVectors>(table + first, indices), result);
  }
  return result;
}

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
