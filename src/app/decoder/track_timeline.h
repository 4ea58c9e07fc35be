#pragma once

#include <map>

#include "app/decoder/encoder_delay.h"
#include "app/decoder/mono_writer.h"

namespace cuckoo::decoder {

/// Puts each decoded frame at its time: it removes the encoder's delay, and writes silence before a
/// track that starts late and in gaps.
class TrackTimeline {
 public:
  TrackTimeline(const AudioTrack& track, const EncoderDelay& delay, MonoWriter& writer)
      : track_(track), delay_(delay), writer_(writer) {}

  /// Keeps the start time of another stream. Without a video decoder, libavformat reports a wrong
  /// one for H.264 in Matroska.
  void record_first_packet(const AVPacket& packet) {
    first_timestamps_.emplace(packet.stream_index, packet.pts);
  }
  /// In Matroska, the first picture sets the origin, and can follow the first audio packets.
  [[nodiscard]] bool awaits_first_picture() const;

  /// Call it with each frame, before writing that frame.
  Status align_frame(AVFrame& frame);

  /// The file's time of the first written sample.
  [[nodiscard]] double get_output_start_s() const { return output_start_s_; }

 private:
  /// Whether each packet has its own timestamp, on a timeline that begins at 0.
  [[nodiscard]] bool has_timeline() const {
    return track_.is_container("matroska") || track_.is_container("mov");
  }
  [[nodiscard]] double get_reorder_delay_s(AVStream* stream, double base_s) const;
  [[nodiscard]] double get_origin_s() const;
  int64_t correct_first_timestamp(AVFrame& frame) const;
  [[nodiscard]] bool may_keep_reorder_delay(double origin_s) const;
  [[nodiscard]] bool is_late_audio_by_mkvmerge() const;
  [[nodiscard]] double get_start_tolerance_s(const AVFrame& frame, double origin_s,
                                             double packet_time_s) const;
  Status align_first_frame(AVFrame& frame);
  [[nodiscard]] double get_ignored_first_gap_s(double gap_s, double first_frame_time_s) const;
  Status fill_gap(const AVFrame& frame);
  Status write_gap(double gap_s);

  const AudioTrack& track_;
  const EncoderDelay& delay_;
  MonoWriter& writer_;
  /// By the index of each other stream that has had a packet.
  std::map<int, int64_t> first_timestamps_;
  bool is_first_frame_ = true;
  /// Set until the second frame.
  std::optional<double> first_frame_time_s_;
  std::optional<double> next_time_s_;
  double output_start_s_ = 0;
};

}  // namespace cuckoo::decoder
