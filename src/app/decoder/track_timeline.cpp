#include "app/decoder/track_timeline.h"

#include <cmath>

namespace cuckoo::decoder {
namespace {

constexpr double kMaxGapS = 3600;
/// How far audio may run ahead of its timestamps before silence is inserted. It exceeds their
/// rounding, and the error that the block sizes of Vorbis cause.
constexpr double kMaxLeadS = 0.024;
/// A file whose tracks all start later was cut from a stream, and has its time 0 at that start.
constexpr double kMaxStartTimeS = 60;
/// Encoders reorder up to three video frames. The fraction covers the rounding of timestamps.
constexpr double kMaxReorderFrames = 3.5;
/// FFmpeg writes the start time of an MP4 track in milliseconds.
constexpr double kEditListResolutionS = 0.001;

}  // namespace

bool TrackTimeline::awaits_first_picture() const {
  return is_first_frame_ && track_.is_container("matroska") && track_.has_video() &&
         std::ranges::none_of(first_timestamps_, [&](const auto& entry) {
           return is_video(track_.get_streams()[entry.first]);
         });
}

Status TrackTimeline::align_frame(AVFrame& frame) {
  const Status status = std::exchange(is_first_frame_, false) ? align_first_frame(frame) : Status();
  // Other files store no timestamp per packet, and libavformat only estimates one.
  const bool is_wma = std::string_view(avcodec_get_name(track_.codec->codec_id)).starts_with("wma");
  const bool can_have_gaps =
      has_timeline() || track_.is_container("ogg") || (track_.is_container("asf") && is_wma);
  return status && can_have_gaps ? fill_gap(frame) : status;
}

/// A muxer that avoids negative timestamps delays every track by the time that a video needs to
/// reorder its frames. Returns 0 unless that explains how long after `base_s` `stream` starts.
double TrackTimeline::get_reorder_delay_s(AVStream* stream, double base_s) const {
  const AVCodecDescriptor* codec = avcodec_descriptor_get(stream->codecpar->codec_id);
  if (codec == nullptr || (codec->props & AV_CODEC_PROP_REORDER) == 0) return 0;
  const auto get_offset_s = [&](int64_t timestamp) {
    return static_cast<double>(timestamp) * av_q2d(stream->time_base) - base_s;
  };
  if (track_.is_container("mov")) {
    const std::optional<int64_t> timestamp = track_.get_mp4_timestamp(stream, 0);
    const bool is_decoded_from_base =
        timestamp && std::abs(get_offset_s(*timestamp)) <= kEditListResolutionS;
    return is_decoded_from_base ? get_offset_s(stream->start_time) : 0;
  }
  // Matroska stores no decoding times, but orders its packets by them.
  const auto first_timestamp = first_timestamps_.find(stream->index);
  if (first_timestamp == first_timestamps_.end()) return 0;
  const double start_s = get_offset_s(first_timestamp->second);
  const double frame_rate = av_q2d(stream->avg_frame_rate);
  const bool is_short = start_s <= kTimestampToleranceS ||
                        (frame_rate > 0 && start_s * frame_rate <= kMaxReorderFrames);
  return is_short ? start_s : 0;
}

double TrackTimeline::get_origin_s() const {
  const double start_s =
      static_cast<double>(std::max<int64_t>(track_.container->start_time, 0)) / AV_TIME_BASE;
  if (!has_timeline()) return start_s;
  const double base_s = start_s > kMaxStartTimeS ? start_s : 0;
  double delay_s = 0;
  for (AVStream* stream : track_.get_streams())
    delay_s = std::max(delay_s, get_reorder_delay_s(stream, base_s));
  return base_s + delay_s;
}

/// Without an edit list, an MP4 track starts at 0, and the duration of its first packet includes
/// the time before the real start. Returns the real start, and moves `frame` there.
int64_t TrackTimeline::correct_first_timestamp(AVFrame& frame) const {
  const std::optional<int64_t> next_timestamp = track_.get_mp4_timestamp(track_.stream, 1);
  if (!next_timestamp) return track_.stream->start_time;
  // If an edit list cuts off such a packet, libavcodec skips its whole duration in samples.
  if (track_.get_mp4_timestamp(track_.stream, 0) < 0)
    return std::max(track_.stream->start_time, frame.pts);
  // libavformat adds the delay that an iTunSMPB tag states to `start_time`.
  if (delay_.is_stated() && track_.get_mp4_timestamp(track_.stream, 0) == 0 &&
      track_.stream->start_time > 0)
    return 0;
  const int64_t timestamp = *next_timestamp - av_rescale_q(frame.nb_samples, {1, frame.sample_rate},
                                                           track_.stream->time_base);
  frame.pts = std::max(frame.pts, timestamp);
  return std::max(track_.stream->start_time, timestamp);
}

/// Audio that was copied out of an MP4 video without an edit list starts at `origin_s`, and the
/// duration of its first packet still includes the video's reorder delay.
bool TrackTimeline::may_keep_reorder_delay(double origin_s) const {
  const std::optional<int64_t> timestamp = track_.get_mp4_timestamp(track_.stream, 0);
  return !track_.has_video() && timestamp &&
         std::abs(track_.convert_to_seconds(*timestamp) - origin_s) <= kEditListResolutionS;
}

bool TrackTimeline::is_late_audio_by_mkvmerge() const {
  const AVDictionaryEntry* muxer = av_dict_get(track_.container->metadata, "encoder", nullptr, 0);
  return track_.is_container("matroska") && !track_.has_video() &&
         track_.container->start_time > 0 && muxer != nullptr &&
         std::string_view(muxer->value).starts_with("libebml");
}

/// Returns how long after `origin_s` the first packet can be without the track being late.
double TrackTimeline::get_start_tolerance_s(const AVFrame& frame, double origin_s,
                                            double packet_time_s) const {
  if (track_.is_container("matroska") && !track_.has_video() && track_.container->start_time > 0) {
    const bool is_aac = track_.codec->codec_id == AV_CODEC_ID_AAC;
    const double frame_s = static_cast<double>(frame.nb_samples) / frame.sample_rate;
    // mkvmerge drops the packets of a stated delay, and gives the next one its real time.
    const bool may_lack_delay =
        is_aac && !delay_.has_ffmpeg_name() && packet_time_s <= frame_s + kEditListResolutionS;
    // It also keeps the reorder delay of a video that it omits, as the start of the file.
    if (!may_lack_delay && is_late_audio_by_mkvmerge()) return kTimestampToleranceS;
    if (is_aac) return kEditListResolutionS;
  }
  // A muxer puts the delay before the track's start wherever the timeline has space for it.
  return has_timeline() && !may_keep_reorder_delay(origin_s) ? kMaxLeadS : kTimestampToleranceS;
}

/// Removes the encoder's delay, or writes the silence before a track that starts late.
Status TrackTimeline::align_first_frame(AVFrame& frame) {
  const double origin_s = get_origin_s();
  const double packet_time_s = track_.convert_to_seconds(correct_first_timestamp(frame));
  const double time_s =
      frame.pts == AV_NOPTS_VALUE ? origin_s : track_.convert_to_seconds(frame.pts);
  const double start_s = packet_time_s - origin_s;
  const bool is_late = start_s > get_start_tolerance_s(frame, origin_s, packet_time_s);
  const bool is_ambiguous =
      is_late_audio_by_mkvmerge() || (!is_late && may_keep_reorder_delay(origin_s));
  if (is_ambiguous && start_s > kEditListResolutionS) {
    print_warning(
        fmt::format("its start at {:.0f} ms can be intended or left by a removed video, and is {}",
                    1000 * start_s, is_late ? "kept" : "ignored"));
  }
  if (is_late) {
    output_start_s_ = origin_s;
    return write_gap(time_s - origin_s);
  }
  first_frame_time_s_ = time_s;
  const double delay_s = delay_.estimate_unstated_delay_s(frame);
  output_start_s_ = has_timeline() ? time_s + delay_s : origin_s;
  writer_.skip_leading_samples(std::llround(delay_s * kSampleRate));
  return {};
}

Status TrackTimeline::write_gap(double gap_s) {
  return gap_s > kMaxGapS ? make_corruption_error(writer_.get_written_s(), AVERROR_INVALIDDATA)
                          : writer_.write_silence(gap_s);
}

/// A copy of an MP4 track without an edit list has a gap after its first frame. Returns the part
/// of it that is before the origin.
double TrackTimeline::get_ignored_first_gap_s(double gap_s, double first_frame_time_s) const {
  // The first picture, which can move the origin, can follow the first frame in the file.
  const double ignored_s =
      std::clamp(gap_s, 0.0, std::max(get_origin_s() - first_frame_time_s, 0.0));
  if (track_.has_video() || gap_s <= 0 || gap_s > kTimestampToleranceS) return ignored_s;
  // A copy without the video keeps its reorder delay too.
  if (gap_s - ignored_s > kMaxLeadS && has_timeline()) {
    print_warning(
        fmt::format("a gap of {:.0f} ms after its first packet can be intended or left by a "
                    "removed video, and is ignored",
                    1000 * gap_s));
  }
  return gap_s;
}

/// Browsers record no packets while a track is muted. In Ogg, a gap is a page with a bad
/// checksum.
Status TrackTimeline::fill_gap(const AVFrame& frame) {
  const double frame_s = static_cast<double>(frame.nb_samples) / frame.sample_rate;
  // Of the frames of one packet, only the first has a timestamp.
  if (frame.pts == AV_NOPTS_VALUE) {
    if (next_time_s_) *next_time_s_ += frame_s;
    return {};
  }
  const double time_s = track_.convert_to_seconds(frame.pts);
  double gap_s = time_s - next_time_s_.value_or(time_s);
  if (next_time_s_ && first_frame_time_s_) {
    const double ignored_s = get_ignored_first_gap_s(gap_s, *first_frame_time_s_);
    first_frame_time_s_.reset();
    gap_s -= ignored_s;
    output_start_s_ += ignored_s;
  }
  const bool is_gap = gap_s > (has_timeline() ? kMaxLeadS : kTimestampToleranceS);
  // Short gaps add up. A large step back is a new timeline, as in concatenated files.
  const bool is_carried = has_timeline() && !is_gap && gap_s > -kTimestampToleranceS;
  next_time_s_ = time_s - (is_carried ? gap_s : 0) + frame_s;
  if (!is_gap) return {};
  if (track_.is_container("ogg"))
    return make_corruption_error(writer_.get_written_s(), AVERROR_INVALIDDATA);
  // Timestamps are rounded, and a gap is usually a whole number of frames.
  const double rounding_error_s = std::remainder(gap_s, frame_s);
  return write_gap(std::abs(rounding_error_s) <= track_.convert_to_seconds(1)
                       ? gap_s - rounding_error_s
                       : gap_s);
}

}  // namespace cuckoo::decoder
