#pragma once

#include "audio/celt/frame_header.h"

namespace cuckoo::celt {

/// The recent pre-emphasized samples of one stream, for the two operations that need the time
/// domain: the pitch post-filter and concealment. Neither adds delay.
class Waveform {
 public:
  /// Appends a frame that no post-filter affects. Frames before it may have been left out.
  void append_frame(const Spectrum& spectrum);

  /// Appends a frame, and replaces `spectrum` by that of the post-filtered signal.
  void filter_frame(const PostFilter& filter, Spectrum& spectrum);

  /// Appends a frame that repeats the last pitch period with a decay, and writes its spectrum.
  /// With `fade_out`, the frame ends in silence. Returns the period's Pitch::periodicity.
  float conceal_frame(bool fade_out, Spectrum& spectrum);

  /// Whether the start of the next frame is post-filtered, whatever its own parameters are.
  [[nodiscard]] bool has_post_filter() const { return post_filter_.is_enabled(); }

  /// The last frame, after its post-filter.
  [[nodiscard]] FoldedSamples get_frame() const {
    return std::span(history_).last<kFrameSamples>();
  }

 private:
  /// Covers the longest post-filter period, 1022, before the start of an overlap.
  static constexpr int kHistorySamples = 1088;
  class Workspace;

  PostFilter post_filter_;
  /// 0 unless the last frame was concealed.
  int concealment_period_samples_ = 0;
  float concealment_periodicity_ = 0;
  /// The folded end of the last frame before its post-filter, with which the next frame overlaps.
  std::array<float, kHalfOverlapSamples> overlap_{};
  /// Ends at a frame boundary. Both of its boundaries are folded.
  alignas(64) std::array<float, kHistorySamples> history_{};
};

}  // namespace cuckoo::celt
