#pragma once

#include <cuckoo/cuckoo.h>

#include <atomic>

#include "base/check.h"
#include "client/audio_device.h"

namespace cuckoo::capi {

/// Presents the app's mono or stereo reader as a mid and a side channel.
class AppBackingTrack final : public client::BackingTrack {
 public:
  AppBackingTrack(CuckooBackingReader mono_reader, void* user_data)
      : mono_reader_(mono_reader), user_data_(user_data) {}

  /// Any thread. While it is not null, `reader` replaces the mono reader.
  void set_stereo_reader(CuckooBackingReader reader) { stereo_reader_ = reader; }

  void read_backing(int64_t position, std::span<float> samples) override {
    if (!read_stereo(position, 1, samples) && mono_reader_ != nullptr)
      mono_reader_(user_data_, position, samples.data(), samples.size());
  }
  BackingTrack* get_side_channel() override { return &side_channel_; }

 private:
  class SideChannel final : public BackingTrack {
   public:
    explicit SideChannel(AppBackingTrack& track) : track_(track) {}
    void read_backing(int64_t position, std::span<float> samples) override {
      track_.read_stereo(position, -1, samples);
    }

   private:
    AppBackingTrack& track_;
  };

  /// Writes (left + `right_gain` * right) / 2. Returns false if there is no stereo reader.
  bool read_stereo(int64_t position, float right_gain, std::span<float> samples) {
    const CuckooBackingReader reader = stereo_reader_;
    if (reader == nullptr) return false;
    CUCKOO_CHECK(samples.size() <= kFrameSamples);
    std::fill_n(interleaved_.begin(), 2 * samples.size(), 0.0F);
    reader(user_data_, position, interleaved_.data(), samples.size());
    for (size_t i = 0; i < samples.size(); ++i) {
      samples[i] = (audio::sanitize_sample(interleaved_[2 * i]) +
                    right_gain * audio::sanitize_sample(interleaved_[2 * i + 1])) /
                   2;
    }
    return true;
  }

  CuckooBackingReader mono_reader_;
  std::atomic<CuckooBackingReader> stereo_reader_ = nullptr;
  void* user_data_;
  SideChannel side_channel_{*this};
  std::array<float, size_t{2} * kFrameSamples> interleaved_{};
};

}  // namespace cuckoo::capi
