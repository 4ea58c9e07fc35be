#include "app/decoder/file_decoder.h"

#include <unistd.h>

#include <cmath>
#include <optional>

#include "app/decoder/mono_writer.h"
#include "app/decoder/truncation.h"

namespace cuckoo::decoder {
namespace {

/// None of these refers to other files, as playlists do.
constexpr const char* kContainerNames =
    "aac,ac3,aiff,amr,ape,asf,au,avr,caf,eac3,flac,iff,ircam,matroska,mov,mp3,nistsphere,ogg,pvf,"
    "voc,w64,wav,wv";
/// Covers a codec's delay and padding, and the rounding of timestamps.
constexpr double kTimestampToleranceS = 0.15;
constexpr double kMaxGapS = 3600;

int read_input(void* /*context*/, uint8_t* buffer, int size) {
  const ssize_t count = read(STDIN_FILENO, buffer, size);
  if (count < 0) return AVERROR(errno);
  return count == 0 ? AVERROR_EOF : static_cast<int>(count);
}

int64_t seek_input(void* /*context*/, int64_t offset, int whence) {
  if (whence == AVSEEK_SIZE) return get_input_size();
  return lseek(STDIN_FILENO, offset, whence & ~AVSEEK_FORCE);
}

void free_input(AVIOContext** input) {
  av_free((*input)->buffer);
  avio_context_free(input);
}

class FileDecoder {
 public:
  Status open_stream() {
    constexpr int kBufferBytes = 1 << 16;
    const bool is_seekable = lseek(STDIN_FILENO, 0, SEEK_CUR) >= 0;
    input_.reset(avio_alloc_context(static_cast<uint8_t*>(av_malloc(kBufferBytes)), kBufferBytes, 0,
                                    nullptr, read_input, nullptr,
                                    is_seekable ? seek_input : nullptr));
    AVFormatContext* container = avformat_alloc_context();
    container->pb = input_.get();
    container->format_whitelist = av_strdup(kContainerNames);
    container->protocol_whitelist = av_strdup("none");
    // Probing decodes no cover picture or video.
    container->codec_whitelist = av_strdup(list_audio_decoders().c_str());
    int code = avformat_open_input(&container, "", nullptr, nullptr);
    container_.reset(container);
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
      if (std::exchange(is_first, false)) writer_.skip_leading_samples(get_unstated_delay(*packet));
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

  [[nodiscard]] double get_written_s() const {
    return static_cast<double>(writer_.get_written_count()) / kSampleRate;
  }

  [[nodiscard]] Error make_corruption_error(int code) const {
    return make_libav_error(fmt::format("it is corrupt at {:.1f} s", get_written_s()), code);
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
    if (code >= 0) code = avcodec_open2(codec_.get(), codec, nullptr);
    if (code >= 0) return {};
    return make_libav_error(fmt::format("{} with {} channels at {} Hz is not supported",
                                        avcodec_get_name(parameters.codec_id),
                                        parameters.ch_layout.nb_channels, parameters.sample_rate),
                            code);
  }

  /// libavcodec removes the delay that a file states. Where it states none, this returns that of
  /// the usual encoder, in output samples.
  [[nodiscard]] int64_t get_unstated_delay(const AVPacket& first_packet) const {
    constexpr int kLameDelay = 1105;
    constexpr int kAppleAacDelay = 2112;
    constexpr int kMinAacDelay = 1024;
    if (av_packet_get_side_data(&first_packet, AV_PKT_DATA_SKIP_SAMPLES, nullptr) != nullptr)
      return 0;
    int delay = 0;
    if (codec_->codec_id == AV_CODEC_ID_MP3) delay = kLameDelay;
    if (codec_->codec_id == AV_CODEC_ID_AAC)
      delay = is_container("caf") ? kAppleAacDelay : kMinAacDelay;
    return av_rescale(delay, kSampleRate, std::max(codec_->sample_rate, 1));
  }

  /// A null `packet` drains the codec.
  Status decode_packet(const AVPacket* packet) {
    int code = avcodec_send_packet(codec_.get(), packet);
    while (code >= 0 && (code = avcodec_receive_frame(codec_.get(), frame_.get())) >= 0) {
      if (interior_error_code_) return make_corruption_error(*interior_error_code_);
      Status status = fill_gap();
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
    const double gap_s = time_s - next_time_s_.value_or(time_s);
    next_time_s_ = time_s + static_cast<double>(frame_->nb_samples) / frame_->sample_rate;
    if (gap_s < kTimestampToleranceS) return {};
    if (gap_s > kMaxGapS || is_container("ogg")) return make_corruption_error(AVERROR_INVALIDDATA);
    return writer_.write_silence(gap_s);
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
    if (container_->nb_streams > 1) return 0;
    return static_cast<double>(std::max<int64_t>(container_->duration, 0)) / AV_TIME_BASE;
  }

  [[nodiscard]] Status check_length() const {
    if (writer_.get_written_count() == 0) return make_file_error("it contains no samples");
    const double stated_s = get_stated_duration_s();
    const double start_s = convert_to_seconds(std::max<int64_t>(stream_->start_time, 0));
    // At a low sample rate, the delay and padding of three frames exceed the tolerance.
    const double padding_s = 3.0 * codec_->frame_size / std::max(codec_->sample_rate, 1);
    if (start_s + get_written_s() >= stated_s - std::max(kTimestampToleranceS, padding_s))
      return {};
    return make_file_error(fmt::format("it is truncated or corrupt: it has {:.1f} of {:.1f} s",
                                       get_written_s(), stated_s));
  }

  LibavPointer<AVIOContext, free_input> input_;
  LibavPointer<AVFormatContext, avformat_close_input> container_;
  AVStream* stream_ = nullptr;
  LibavPointer<AVCodecContext, avcodec_free_context> codec_;
  LibavPointer<AVFrame, av_frame_free> frame_{av_frame_alloc()};
  /// An error that counts only if more audio follows it.
  std::optional<int> interior_error_code_;
  std::optional<double> next_time_s_;
  MonoWriter writer_;
};

}  // namespace

Status decode_standard_input() {
  av_log_set_level(AV_LOG_QUIET);
  FileDecoder decoder;
  Status status = check_truncation();
  if (status) status = decoder.open_stream();
  return status ? decoder.decode_packets() : status;
}

}  // namespace cuckoo::decoder
