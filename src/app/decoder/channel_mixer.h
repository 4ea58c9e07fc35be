#pragma once

#include <span>
#include <vector>

namespace cuckoo::decoder {

/// Averages channels. A channel that is an inverted copy of those before it, as a balanced
/// microphone on a stereo input gives, would cancel them, so it is inverted again while that lasts.
class ChannelMixer {
 public:
  ChannelMixer(int channel_count, int sample_rate)
      : channels_(channel_count), sample_rate_(sample_rate) {}

  /// `planes` has the samples of each channel in turn. The result is in its first part.
  std::span<const float> mix_channels(std::span<float> planes);

 private:
  /// Of the products of a channel and the mix of those before it.
  struct Sums {
    double energy = 0;
    double mix_energy = 0;
    double covariance = 0;

    [[nodiscard]] double compute_correlation() const;
  };
  struct Channel {
    /// They decay with time.
    Sums sums;
    bool is_inverted = false;
    float polarity = 1;
  };

  void add_channel(Channel& channel, std::span<const float> samples, std::span<float> mix) const;

  std::vector<Channel> channels_;
  int sample_rate_;
};

}  // namespace cuckoo::decoder
