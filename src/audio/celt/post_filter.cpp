#include "audio/celt/post_filter.h"

#include <algorithm>

#include "audio/celt/tables.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "audio/celt/post_filter.cpp"
#include <hwy/foreach_target.h>

#include "audio/celt/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {
namespace {

/// Shorter than any period, and a divisor of kOverlapSamples.
using NarrowTag = hn::CappedTag<float, 8>;

/// What `filter` adds to the vector at `samples`.
template <typename Tag>
HWY_INLINE hn::Vec<Tag> compute_feedback(Tag tag, const PostFilter& filter, const float* samples) {
  const float* center = samples - filter.period_samples;
  auto sum = hn::Mul(hn::LoadU(tag, center), hn::Set(tag, filter.taps[0]));
  for (int i = 1; i <= 2; ++i)
    sum = hn::MulAdd(hn::Add(hn::LoadU(tag, center - i), hn::LoadU(tag, center + i)),
                     hn::Set(tag, filter.taps[i]), sum);
  return sum;
}

/// The filters are copies, so that their taps stay in registers.
template <typename Tag>
HWY_INLINE void filter_window(Tag tag, PostFilter previous, PostFilter current,
                              float* padded_window) {
  const Tables& tables = get_tables();
  const size_t crossfade_end = tables.post_filter_weights.size();
  const size_t end =
      current.is_enabled() ? kWindowSamples + 2 * kWindowPaddingSamples : crossfade_end;
  for (size_t i = 0; i < end; i += hn::MaxLanes(tag)) {
    float* samples = padded_window + i;
    auto feedback = compute_feedback(tag, current, samples);
    if (i < crossfade_end) {
      feedback = hn::MulAdd(compute_feedback(tag, previous, samples),
                            hn::LoadU(tag, &tables.previous_post_filter_weights[i]),
                            hn::Mul(feedback, hn::LoadU(tag, &tables.post_filter_weights[i])));
    }
    hn::StoreU(hn::Add(hn::LoadU(tag, samples), feedback), tag, samples);
  }
}

void apply_post_filter(const PostFilter& previous, const PostFilter& current, float* window) {
  // The filter is recursive, so a vector must end before the first sample that depends on it.
  if (std::min(previous.period_samples, current.period_samples) - 2 >= kLanes) {
    filter_window(kFloats, previous, current, window - kWindowPaddingSamples);
  } else {
    filter_window(NarrowTag(), previous, current, window - kWindowPaddingSamples);
  }
}

void undo_post_filter(const PostFilter& filter, const float* filtered,
                      std::span<float, kOverlapSamples> input) {
  const NarrowTag tag;
  for (size_t i = 0; i < input.size(); i += hn::MaxLanes(tag))
    hn::StoreU(hn::Sub(hn::LoadU(tag, filtered + i), compute_feedback(tag, filter, filtered + i)),
               tag, &input[i]);
}

}  // namespace
}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace cuckoo::celt {

HWY_EXPORT(apply_post_filter);
void apply_post_filter(const PostFilter& previous, const PostFilter& current, float* window) {
  HWY_DYNAMIC_DISPATCH(apply_post_filter)(previous, current, window);
}

HWY_EXPORT(undo_post_filter);
void undo_post_filter(const PostFilter& filter, const float* filtered,
                      std::span<float, kOverlapSamples> input) {
  HWY_DYNAMIC_DISPATCH(undo_post_filter)(filter, filtered, input);
}

}  // namespace cuckoo::celt
#endif
