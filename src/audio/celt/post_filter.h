#pragma once

#include "audio/celt/mode.h"

namespace cuckoo::celt {

/// The parameters of the pitch post-filter (RFC 6716, section 4.3.7.1).
struct PostFilter {
  /// 15 to 1022. A disabled filter has a long period, because a short one is slower to apply.
  int period_samples = 128;
  /// The weights at distances 0, 1 and 2 from the period, including the gain.
  std::array<float, 3> taps{};

  [[nodiscard]] bool is_enabled() const { return taps[0] > 0; }
};

/// Filters the kWindowSamples at `window` in place. Earlier output precedes them, and
/// kWindowPaddingSamples of scratch space follow them.
void apply_post_filter(const PostFilter& previous, const PostFilter& current, float* window);

/// Writes the input that `filter` turns into the samples at `filtered`. Earlier output precedes
/// those.
void undo_post_filter(const PostFilter& filter, const float* filtered,
                      std::span<float, kOverlapSamples> input);

}  // namespace cuckoo::celt
