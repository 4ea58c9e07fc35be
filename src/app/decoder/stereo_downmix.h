#pragma once

#include <span>
#include <vector>

#include "app/decoder/libav.h"

namespace cuckoo::decoder {

/// Mixes any channels to left and right with constant gains, as in ITU-R BS.775. Stereo is
/// unchanged, and mono goes to both sides. The sum can exceed full scale.
class StereoDownmix {
 public:
  /// A layout that names no channels is taken to have the order of FLAC and WAV.
  explicit StereoDownmix(const AVChannelLayout& layout);

  /// `planes` has the samples of each channel in turn. Returns the mean of left and right, or with
  /// `is_side`, left minus that mean.
  std::span<const float> mix_channels(std::span<const float> planes, bool is_side);

 private:
  struct Gains {
    float left = 0;
    float right = 0;
  };
  static Gains get_gains(AVChannel channel, int channel_count);

  std::vector<Gains> gains_;
  std::vector<float> samples_;
};

}  // namespace cuckoo::decoder
