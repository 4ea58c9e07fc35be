#pragma once

#include <array>
#include <span>

#include "base/frame.h"

namespace cuckoo::audio {

/// Lengthens or shortens single frames of a stream without changing their pitch, by cross-fading
/// to a point a whole number of pitch periods away. It adds no delay and does not allocate.
class TimeStretcher {
 public:
  /// The most that one frame's length changes: one period at 80 Hz.
  static constexpr int kMaxChangeSamples = 600;

  /// Returns the next frame of the stream, with its length changed by about `requested_change`
  /// samples. The change is exact in silence. Otherwise it errs towards a longer result: the
  /// smaller a request to shorten, the better the splice that it requires. The result is valid
  /// until the next call.
  std::span<const float> stretch_frame(std::span<const float, kFrameSamples> frame,
                                       int requested_change);

  /// Returns the last pitch period once more, to be played before the next frame.
  std::span<const float> repeat_period();

  /// As the two above, with the exact length that another channel's stretcher has chosen.
  std::span<const float> splice_frame(std::span<const float, kFrameSamples> frame, int change);
  std::span<const float> repeat_samples(int period);

 private:
  void append_frame(std::span<const float, kFrameSamples> frame);
  std::span<const float> apply_change(int change);
  [[nodiscard]] std::span<const float> get_window(int change) const;
  [[nodiscard]] int choose_change(int requested_change) const;

  /// The end of the previous frame, then the current one.
  std::array<float, kMaxChangeSamples + kFrameSamples> input_{};
  std::array<float, kMaxChangeSamples + kFrameSamples> output_{};
};

}  // namespace cuckoo::audio
