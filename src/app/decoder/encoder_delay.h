#pragma once

#include "app/decoder/audio_track.h"

namespace cuckoo::decoder {

/// Finds how much later than the original a track's decoded audio is.
class EncoderDelay {
 public:
  explicit EncoderDelay(const AudioTrack& track) : track_(track) {}

  void inspect_first_packet(const AVPacket& packet);

  /// libavcodec removes the delay that a file states. Where it states none, this returns that of
  /// the format, or else that of the usual encoder, with a warning.
  [[nodiscard]] double estimate_unstated_delay_s(const AVFrame& first_frame) const;

  /// libavcodec removes the two frames by which Microsoft's WMA encoder delays. FFmpeg's own
  /// encoder, which has a fixed configuration, delays by one.
  [[nodiscard]] bool has_one_frame_wma_delay() const;
  [[nodiscard]] bool is_stated() const { return is_stated_; }
  [[nodiscard]] bool has_ffmpeg_name() const { return has_ffmpeg_name_; }

 private:
  struct Estimate {
    int sample_count = 0;
    bool is_certain = true;
  };

  [[nodiscard]] Estimate estimate_delay(const AVFrame& first_frame) const;
  [[nodiscard]] int estimate_aac_delay(const AVFrame& first_frame) const;

  const AudioTrack& track_;
  bool is_stated_ = false;
  bool has_mp3_header_frame_ = false;
  bool has_ffmpeg_name_ = false;
  bool has_ffmpeg_signature_ = false;
};

}  // namespace cuckoo::decoder
