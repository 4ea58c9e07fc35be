#include "app/decoder/channel_mixer.h"

#include <algorithm>
#include <cmath>

namespace cuckoo::decoder {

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

  const double decay = std::exp(-static_cast<double>(mix.size()) / sample_rate_ / kTimeConstantS);
  double energy = decay * channel.energy;
  double mix_energy = decay * channel.mix_energy;
  double covariance = decay * channel.covariance;
  for (size_t index = 0; index < mix.size(); ++index) {
    energy += double{samples[index]} * samples[index];
    mix_energy += double{mix[index]} * mix[index];
    covariance += double{samples[index]} * mix[index];
  }
  const float old_polarity = channel.polarity;
  const double threshold = old_polarity > 0 ? kInvertedCorrelation : kNormalCorrelation;
  const float polarity = covariance < threshold * std::sqrt(energy * mix_energy) ? -1 : 1;
  const bool has_history = channel.energy > 0;
  channel = {energy, mix_energy, covariance, polarity};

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
