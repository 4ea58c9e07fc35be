#include "app/decoder/channel_mixer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace cuckoo::decoder {

double ChannelMixer::Sums::compute_correlation() const {
  const double norm = std::sqrt(energy * mix_energy);
  return norm > 0 ? covariance / norm : 0;
}

std::span<const float> ChannelMixer::mix_channels(std::span<float> planes) {
  const size_t sample_count = planes.size() / channels_.size();
  for (float& sample : planes) sample /= static_cast<float>(channels_.size());
  const std::span<float> mix = planes.first(sample_count);
  for (size_t index = 1; index < channels_.size(); ++index)
    add_channel(channels_[index], planes.subspan(index * sample_count, sample_count), mix);
  return mix;
}

void ChannelMixer::add_channel(Channel& channel, std::span<const float> samples,
                               std::span<float> mix) const {
  constexpr double kTimeConstantS = 0.5;
  // Wide stereo stays above the first. Between the two, the polarity is kept.
  constexpr double kInvertedCorrelation = -0.9;
  constexpr double kNormalCorrelation = -0.3;
  constexpr size_t kRampSamples = 64;

  Sums block;
  for (size_t index = 0; index < mix.size(); ++index) {
    block.energy += double{samples[index]} * samples[index];
    block.mix_energy += double{mix[index]} * mix[index];
    block.covariance += double{samples[index]} * mix[index];
  }
  const double decay = std::exp(-static_cast<double>(mix.size()) / sample_rate_ / kTimeConstantS);
  const bool has_history = channel.sums.energy > 0;
  channel.sums = {decay * channel.sums.energy + block.energy,
                  decay * channel.sums.mix_energy + block.mix_energy,
                  decay * channel.sums.covariance + block.covariance};
  channel.is_inverted = channel.sums.compute_correlation() <
                        (channel.is_inverted ? kNormalCorrelation : kInvertedCorrelation);
  // The sums of a loud inverted passage would cancel a quiet normal one for seconds.
  const bool is_block_normal = block.compute_correlation() > -kNormalCorrelation;
  const float polarity = channel.is_inverted && !is_block_normal ? -1 : 1;
  const float old_polarity = std::exchange(channel.polarity, polarity);

  const size_t ramp_count =
      has_history && polarity != old_polarity ? std::min(kRampSamples, mix.size()) : 0;
  for (size_t index = 0; index < ramp_count; ++index) {
    const float fraction = static_cast<float>(index) / static_cast<float>(ramp_count);
    mix[index] += std::lerp(old_polarity, polarity, fraction) * samples[index];
  }
  for (size_t index = ramp_count; index < mix.size(); ++index)
    mix[index] += polarity * samples[index];
}

}  // namespace cuckoo::decoder
