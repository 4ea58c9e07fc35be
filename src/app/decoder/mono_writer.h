#pragma once

#include <optional>
#include <span>
#include <vector>

#include "app/decoder/channel_mixer.h"
#include "app/decoder/libav.h"
#include "app/decoder/stereo_downmix.h"
#include "base/frame.h"

namespace cuckoo::decoder {

/// See audio::Signal.
enum class OutputSignal { kMix, kMid, kSide };

/// Writes decoded frames to standard output as 48 kHz mono floats. The format may change between
/// frames.
class MonoWriter {
 public:
  explicit MonoWriter(OutputSignal signal) : signal_(signal) {}

  /// Call before the first frame.
  void skip_leading_samples(int64_t sample_count) { remaining_skip_count_ = sample_count; }
  Status write_frame(const AVFrame& frame);
  Status write_interleaved(std::span<const float> samples, int sample_rate, int channel_count);
  Status write_silence(double duration_s);
  /// Writes what the resampler still holds.
  Status flush_samples();

  [[nodiscard]] int64_t get_written_count() const { return written_count_; }
  /// Includes what the resampler still holds.
  [[nodiscard]] double get_written_s() const {
    const int64_t held_count = resampler_ ? swr_get_delay(resampler_.get(), kSampleRate) : 0;
    return static_cast<double>(written_count_ + held_count) / kSampleRate;
  }

 private:
  struct InputFormat {
    int sample_format = 0;
    int sample_rate = 0;
    int channel_count = 0;

    bool operator==(const InputFormat&) const = default;
  };

  Status open_resampler(const InputFormat& format);
  Status write_planes(const InputFormat& format, const AVChannelLayout& layout,
                      const uint8_t** planes, int sample_count);
  Status convert_samples(const uint8_t** planes, int sample_count,
                         int64_t max_output_count = INT_MAX);
  Status write_samples(std::span<const float> samples);

  OutputSignal signal_;
  InputFormat format_;
  /// To planar floats.
  LibavPointer<SwrContext, swr_free> format_converter_;
  std::vector<float> planes_;
  std::optional<ChannelMixer> channel_mixer_;
  std::optional<StereoDownmix> downmix_;
  LibavPointer<SwrContext, swr_free> resampler_;
  std::vector<float> converted_;
  /// Since the resampler was opened.
  int64_t input_count_ = 0;
  bool has_resampler_output_ = false;
  int64_t remaining_skip_count_ = 0;
  int64_t written_count_ = 0;
};

}  // namespace cuckoo::decoder
