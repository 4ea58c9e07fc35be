#include "app/decoder/stereo_downmix.h"

#include <array>
#include <cmath>
#include <numbers>

namespace cuckoo::decoder {

StereoDownmix::StereoDownmix(const AVChannelLayout& layout) {
  constexpr std::array<uint64_t, 9> kUsualMasks = {0,
                                                   AV_CH_LAYOUT_MONO,
                                                   AV_CH_LAYOUT_STEREO,
                                                   AV_CH_LAYOUT_SURROUND,
                                                   AV_CH_LAYOUT_QUAD,
                                                   AV_CH_LAYOUT_5POINT0,
                                                   AV_CH_LAYOUT_5POINT1,
                                                   AV_CH_LAYOUT_6POINT1,
                                                   AV_CH_LAYOUT_7POINT1};
  const int count = layout.nb_channels;
  if (count <= 2) {
    gains_ = count == 1 ? std::vector<Gains>{{1, 1}} : std::vector<Gains>{{1, 0}, {0, 1}};
    return;
  }
  AVChannelLayout usual_layout{};
  const bool is_guessed = layout.order == AV_CHANNEL_ORDER_UNSPEC &&
                          count < std::ssize(kUsualMasks) &&
                          av_channel_layout_from_mask(&usual_layout, kUsualMasks[count]) == 0;
  for (int index = 0; index < count; ++index) {
    AVChannel channel =
        av_channel_layout_channel_from_index(is_guessed ? &usual_layout : &layout, index);
    // A guess drops no channel.
    if (is_guessed && channel == AV_CHAN_LOW_FREQUENCY) channel = AV_CHAN_UNKNOWN;
    gains_.push_back(get_gains(channel, count));
  }
}

StereoDownmix::Gains StereoDownmix::get_gains(AVChannel channel, int channel_count) {
  constexpr float kHalfPower = std::numbers::sqrt2_v<float> / 2;
  switch (channel) {
    case AV_CHAN_FRONT_LEFT:
    case AV_CHAN_STEREO_LEFT:
      return {1, 0};
    case AV_CHAN_FRONT_RIGHT:
    case AV_CHAN_STEREO_RIGHT:
      return {0, 1};
    case AV_CHAN_FRONT_CENTER:
      return {kHalfPower, kHalfPower};
    case AV_CHAN_BACK_CENTER:
      return {0.5F, 0.5F};
    case AV_CHAN_BACK_LEFT:
    case AV_CHAN_SIDE_LEFT:
    case AV_CHAN_FRONT_LEFT_OF_CENTER:
    case AV_CHAN_WIDE_LEFT:
    case AV_CHAN_SURROUND_DIRECT_LEFT:
    case AV_CHAN_TOP_FRONT_LEFT:
    case AV_CHAN_TOP_BACK_LEFT:
      return {kHalfPower, 0};
    case AV_CHAN_BACK_RIGHT:
    case AV_CHAN_SIDE_RIGHT:
    case AV_CHAN_FRONT_RIGHT_OF_CENTER:
    case AV_CHAN_WIDE_RIGHT:
    case AV_CHAN_SURROUND_DIRECT_RIGHT:
    case AV_CHAN_TOP_FRONT_RIGHT:
    case AV_CHAN_TOP_BACK_RIGHT:
      return {0, kHalfPower};
    case AV_CHAN_LOW_FREQUENCY:
    case AV_CHAN_LOW_FREQUENCY_2:
      return {0, 0};
    default:
      const float gain = 1 / std::sqrt(static_cast<float>(channel_count));
      return {gain, gain};
  }
}

std::span<const float> StereoDownmix::mix_channels(std::span<const float> planes, bool is_side) {
  samples_.resize(planes.size() / gains_.size());
  for (size_t index = 0; index < samples_.size(); ++index) {
    float left = 0;
    float right = 0;
    for (size_t channel = 0; channel < gains_.size(); ++channel) {
      const float sample = planes[channel * samples_.size() + index];
      left += gains_[channel].left * sample;
      right += gains_[channel].right * sample;
    }
    const float mid = left / 2 + right / 2;
    samples_[index] = is_side ? left - mid : mid;
  }
  return samples_;
}

}  // namespace cuckoo::decoder
