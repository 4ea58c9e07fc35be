#include "app/decoder/file_decoder.h"

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <optional>

#include "app/decoder/flac_decoder.h"
#include "app/decoder/input_file.h"
#include "app/decoder/mono_writer.h"
#include "app/decoder/truncation.h"
#include "app/decoder/wav_decoder.h"

namespace cuckoo::decoder {
namespace {

/// None of these refers to other files, as playlists do.
constexpr const char* kContainerNames =
    "aac,ac3,aiff,amr,ape,asf,au,avr,caf,eac3,flac,iff,ircam,matroska,mov,mp3,nistsphere,ogg,pvf,"
    "voc,w64,wav,wv";
/// Covers a codec's delay and padding, and the rounding of timestamps.
constexpr double kTimestampToleranceS = 0.15;
constexpr double kMaxGapS = 3600;
/// How far audio may run ahead of its timestamps before silence is inserted. It exceeds their
/// rounding, and the error that the block sizes of Vorbis cause.
constexpr double kMaxLeadS = 0.024;
/// A file whose tracks all start later was cut from a stream, and has its time 0 at that start.
constexpr double kMaxStartTimeS = 60;
/// Two frames of a video with one frame a second.
constexpr double kMaxReorderDelayS = 2;

void free_input(AVIOContext** input) {
  av_free((*input)->buffer);
  avio_context_free(input);
}

class FileDecoder {
 public:
  explicit FileDecoder(MonoWriter& writer) : writer_(writer) {}

  Status open_stream(InputFile& file) {
    constexpr int kBufferBytes = 1 << 16;
    const bool is_seekable = lseek(STDIN_FILENO, 0, SEEK_CUR) >= 0;
    input_.reset(avio_alloc_context(static_cast<uint8_t*>(av_malloc(kBufferBytes)), kBufferBytes, 0,
                                    &file, InputFile::read_bytes, nullptr,
                                    is_seekable ? InputFile::seek_to : nullptr));
    AVFormatContext* container = avformat_alloc_context();
    container->pb = input_.get();
    container->format_whitelist = av_strdup(kContainerNames);
    container->protocol_whitelist = av_strdup("none");
    // Probing decodes no cover picture or video.
    container->codec_whitelist = av_strdup(list_audio_decoders().c_str());
    int code = avformat_open_input(&container, "", nullptr, nullptr);
    container_.reset(container);
    if (code >= 0 && (is_container("matroska") || is_container("asf"))) {
      container->opaque = this;
      av_log_set_callback(record_demuxer_error);
    }
    if (code >= 0) code = avformat_find_stream_info(container, nullptr);
    if (code < 0) {
      return make_libav_error("its format is not recognized, or it is truncated or corrupt", code);
    }
    const auto streams = std::span(container->streams, container->nb_streams);
    for (AVStream* stream : streams) {
      const bool is_audio = stream->codecpar->codec_type == AVMEDIA_TYPE_AUDIO;
      if (is_audio && stream_ == nullptr) stream_ = stream;
      if (stream != stream_) stream->discard = AVDISCARD_ALL;
    }
    return stream_ != nullptr ? open_codec() : make_file_error("it has no audio track");
  }

  Status decode_packets() {
    const LibavPointer<AVPacket, av_packet_free> packet(av_packet_alloc());
    int code = 0;
    for (bool is_first = true; (code = av_read_frame(container_.get(), packet.get())) >= 0;
         av_packet_unref(packet.get())) {
      if (packet->stream_index != stream_->index) continue;
      if (shows_damage(*packet)) return make_corruption_error(AVERROR_INVALIDDATA);
      if (std::exchange(is_first, false))
        has_stated_delay_ =
            av_packet_get_side_data(packet.get(), AV_PKT_DATA_SKIP_SAMPLES, nullptr) != nullptr;
      if (Status status = decode_packet(packet.get()); !status) return status;
    }
    // Tags after the last frame make the demuxers of bare streams fail.
    if (code != AVERROR_EOF && !is_container("aac") && !is_container("mp3")) {
      return make_corruption_error(code);
    }
    Status status = decode_packet(nullptr);
    if (status) status = writer_.flush_samples();
    return status ? check_length() : status;
  }

 private:
  /// These demuxers skip damaged bytes, and report that only in their log.
  static void record_demuxer_error(void* context, int level, const char* /*format*/,
                                   va_list /*arguments*/) {
    if (level > AV_LOG_ERROR || context == nullptr ||
        *static_cast<const AVClass**>(context) != avformat_get_class())
      return;
    const auto& container = *static_cast<AVFormatContext*>(context);
    auto* decoder = static_cast<FileDecoder*>(container.opaque);
    if (decoder != nullptr && !decoder->demuxer_error_offset_)
      decoder->demuxer_error_offset_ = avio_tell(container.pb);
  }

  static std::string list_audio_decoders() {
    std::string names;
    void* iterator = nullptr;
    while (const AVCodec* codec = av_codec_iterate(&iterator)) {
      if (codec->type == AVMEDIA_TYPE_AUDIO) names += fmt::format("{},", codec->name);
    }
    return names;
  }

  [[nodiscard]] bool is_container(const char* name) const {
    return container_->iformat == av_find_input_format(name);
  }

  [[nodiscard]] double convert_to_seconds(int64_t timestamp) const {
    return static_cast<double>(timestamp) * av_q2d(stream_->time_base);
  }

  [[nodiscard]] Error make_corruption_error(int code) const {
    return make_libav_error(fmt::format("it is corrupt at {:.1f} s", writer_.get_written_s()),
                            code);
  }

  [[nodiscard]] bool shows_damage(const AVPacket& packet) const {
    if (demuxer_error_offset_ && packet.pos > *demuxer_error_offset_) return true;
    // Any bytes decode as Opus, but no encoder writes a long packet of zeros.
    constexpr int kMinZeroedBytes = 16;
    return codec_->codec_id == AV_CODEC_ID_OPUS && packet.size >= kMinZeroedBytes &&
           std::count(packet.data, packet.data + packet.size, 0) == packet.size;
  }

  Status open_codec() {
    const AVCodecParameters& parameters = *stream_->codecpar;
    const AVCodec* codec = avcodec_find_decoder(parameters.codec_id);
    codec_.reset(avcodec_alloc_context3(codec));
    int code = avcodec_parameters_to_context(codec_.get(), &parameters);
    codec_->pkt_timebase = stream_->time_base;
    // Other codecs' checksums are optional, and some encoders get them wrong.
    if (parameters.codec_id == AV_CODEC_ID_FLAC)
      codec_->err_recognition = AV_EF_CRCCHECK | AV_EF_EXPLODE;
    if (has_one_frame_wma_delay()) codec_->flags2 |= AV_CODEC_FLAG2_SKIP_MANUAL;
    if (code >= 0) code = avcodec_open2(codec_.get(), codec, nullptr);
    if (code >= 0) return {};
    return make_libav_error(fmt::format("{} with {} channels at {} Hz is not supported",
                                        avcodec_get_name(parameters.codec_id),
                                        parameters.ch_layout.nb_channels, parameters.sample_rate),
                            code);
  }

  /// libavcodec removes the two frames by which Microsoft's WMA encoder delays. FFmpeg's own
  /// encoder, which has a fixed configuration, delays by one.
  [[nodiscard]] bool has_one_frame_wma_delay() const {
    const std::string_view configuration(reinterpret_cast<const char*>(codec_->extradata),
                                         codec_->extradata_size);
    if (codec_->codec_id == AV_CODEC_ID_WMAV1)
      return configuration == std::string_view("\0\0\1\0", 4);
    return codec_->codec_id == AV_CODEC_ID_WMAV2 &&
           configuration == std::string_view("\0\0\0\0\1\0\0\0\0\0", 10);
  }

  /// libavcodec removes the delay that a file states. Where it states none, this returns that of
  /// the usual encoder. `frame_` is the first frame.
  [[nodiscard]] double get_unstated_delay_s() const {
    constexpr int kLameDelay = 1105;
    constexpr int kAppleAacDelay = 2112;
    constexpr int kMinAacDelay = 1024;
    // HE-AAC runs AAC at half the sample rate, and its decoder's filter bank adds 962 samples.
    constexpr int kHeAacFrameSamples = 2048;
    constexpr int kHeAacDelay = 2 * kAppleAacDelay + 962;
    if (has_stated_delay_) return 0;
    double delay = has_one_frame_wma_delay() ? frame_->nb_samples : 0;
    if (codec_->codec_id == AV_CODEC_ID_MP3) delay = kLameDelay;
    if (codec_->codec_id == AV_CODEC_ID_AAC) {
      delay = is_container("caf") ? kAppleAacDelay : kMinAacDelay;
      if (frame_->nb_samples == kHeAacFrameSamples) delay = kHeAacDelay;
    }
    return delay / std::max(frame_->sample_rate, 1);
  }

  /// Whether each packet has its own timestamp, on a timeline that begins at 0.
  [[nodiscard]] bool has_timeline() const {
    return is_container("matroska") || is_container("mov");
  }

  [[nodiscard]] double get_origin_s() const {
    const double start_s =
        static_cast<double>(std::max<int64_t>(container_->start_time, 0)) / AV_TIME_BASE;
    if (!has_timeline() || start_s > kMaxStartTimeS) return start_s;
    // A muxer delays every track by the time that the video needs to reorder its frames.
    for (const AVStream* stream : std::span(container_->streams, container_->nb_streams)) {
      const double video_start_s =
          static_cast<double>(stream->start_time) * av_q2d(stream->time_base);
      if (stream->codecpar->codec_type == AVMEDIA_TYPE_VIDEO && video_start_s > 0 &&
          video_start_s <= kMaxReorderDelayS)
        return video_start_s;
    }
    return 0;
  }

  /// Removes the encoder's delay, or writes the silence before a track that starts late.
  Status align_first_frame() {
    const double delay_s = get_unstated_delay_s();
    const double start_s =
        frame_->pts == AV_NOPTS_VALUE ? 0 : convert_to_seconds(frame_->pts) - get_origin_s();
    const double packet_start_s = convert_to_seconds(stream_->start_time) - get_origin_s();
    // A muxer puts the delay before the track's start wherever the timeline has space for it.
    if (packet_start_s > (has_timeline() ? kMaxLeadS : kTimestampToleranceS))
      return write_gap(start_s);
    writer_.skip_leading_samples(std::llround(delay_s * kSampleRate));
    return {};
  }

  Status write_gap(double gap_s) {
    return gap_s > kMaxGapS ? make_corruption_error(AVERROR_INVALIDDATA)
                            : writer_.write_silence(gap_s);
  }

  /// A null `packet` drains the codec.
  Status decode_packet(const AVPacket* packet) {
    int code = avcodec_send_packet(codec_.get(), packet);
    while (code >= 0 && (code = avcodec_receive_frame(codec_.get(), frame_.get())) >= 0) {
      if (interior_error_code_) return make_corruption_error(*interior_error_code_);
      Status status = std::exchange(is_first_frame_, false) ? align_first_frame() : Status();
      if (status) status = fill_gap();
      if (status) status = writer_.write_frame(*frame_);
      if (!status) return status;
    }
    // Bytes before the first frame or after the last one are tags. check_length() covers the rest.
    if (code != AVERROR(EAGAIN) && code != AVERROR_EOF && writer_.get_written_count() > 0)
      interior_error_code_ = code;
    return {};
  }

  /// Browsers record no packets while a track is muted. In Ogg, a gap is a page with a bad
  /// checksum.
  Status fill_gap() {
    if (frame_->pts == AV_NOPTS_VALUE) return {};
    const double time_s = convert_to_seconds(frame_->pts);
    const double gap_s =
        time_s <= get_origin_s() + kMaxLeadS ? 0 : time_s - next_time_s_.value_or(time_s);
    const bool is_gap = gap_s > (has_timeline() ? kMaxLeadS : kTimestampToleranceS);
    // Short gaps add up. A large step back is a new timeline, as in concatenated files.
    const bool is_carried = has_timeline() && !is_gap && gap_s > -kTimestampToleranceS;
    const double frame_s = static_cast<double>(frame_->nb_samples) / frame_->sample_rate;
    next_time_s_ = time_s - (is_carried ? gap_s : 0) + frame_s;
    if (!is_gap) return {};
    if (is_container("ogg")) return make_corruption_error(AVERROR_INVALIDDATA);
    // Timestamps are rounded, and a gap is usually a whole number of frames.
    const double rounding_error_s = std::remainder(gap_s, frame_s);
    return write_gap(std::abs(rounding_error_s) <= convert_to_seconds(1) ? gap_s - rounding_error_s
                                                                         : gap_s);
  }

  /// Returns 0 if the file does not state it.
  [[nodiscard]] double get_stated_duration_s() const {
    if (is_container("caf") && av_get_exact_bits_per_sample(codec_->codec_id) > 0) {
      return convert_to_seconds(stream_->nb_frames);
    }
    if (container_->duration_estimation_method == AVFMT_DURATION_FROM_BITRATE) return 0;
    if (!is_container("matroska"))
      return convert_to_seconds(std::max<int64_t>(stream_->duration, 0));
    // Matroska states only the duration of its longest track.
    if (container_->nb_streams > 1 && !demuxer_error_offset_) return 0;
    return static_cast<double>(std::max<int64_t>(container_->duration, 0)) / AV_TIME_BASE;
  }

  [[nodiscard]] Status check_length() const {
    const double stated_s = get_stated_duration_s();
    // At a low sample rate, the delay and padding of three frames exceed the tolerance.
    const double padding_s = 3.0 * codec_->frame_size / std::max(codec_->sample_rate, 1);
    if (get_origin_s() + writer_.get_written_s() >=
        stated_s - std::max(kTimestampToleranceS, padding_s))
      return {};
    return make_file_error(fmt::format("it is truncated or corrupt: it has {:.1f} of {:.1f} s",
                                       writer_.get_written_s(), stated_s));
  }

  LibavPointer<AVIOContext, free_input> input_;
  LibavPointer<AVFormatContext, avformat_close_input> container_;
  AVStream* stream_ = nullptr;
  LibavPointer<AVCodecContext, avcodec_free_context> codec_;
  LibavPointer<AVFrame, av_frame_free> frame_{av_frame_alloc()};
  /// An error that counts only if more audio follows it.
  std::optional<int> interior_error_code_;
  std::optional<double> next_time_s_;
  std::optional<int64_t> demuxer_error_offset_;
  bool has_stated_delay_ = false;
  bool is_first_frame_ = true;
  MonoWriter& writer_;
};

Status decode_file(InputFile& file, MonoWriter& writer) {
  if (Status status = check_truncation(file.get_bytes()); !status) return status;
  for (const auto decode : {decode_uncommon_wav, decode_32_bit_flac}) {
    if (const std::optional<Status> status = decode(file.get_bytes(), writer))
      return *status ? writer.flush_samples() : *status;
  }
  FileDecoder decoder(writer);
  const Status status = decoder.open_stream(file);
  return status ? decoder.decode_packets() : status;
}

}  // namespace

Status decode_standard_input() {
  av_log_set_level(AV_LOG_QUIET);
  InputFile file;
  MonoWriter writer;
  const Status status = decode_file(file, writer);
  return status && writer.get_written_count() == 0 ? make_file_error("it contains no samples")
                                                   : status;
}

}  // namespace cuckoo::decoder
