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

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
