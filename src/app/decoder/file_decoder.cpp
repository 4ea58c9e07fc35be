#include "app/decoder/file_decoder.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "app/decoder/flac_decoder.h"
#include "app/decoder/input_file.h"
#include "app/decoder/ogg_chain.h"
#include "app/decoder/track_timeline.h"
#include "app/decoder/truncation.h"
#include "app/decoder/wav_decoder.h"

namespace cuckoo::decoder {
namespace {

/// None of these refers to other files, as playlists do.
constexpr const char* kContainerNames =
    "aac,ac3,aiff,amr,ape,asf,au,avr,caf,eac3,flac,iff,ircam,matroska,mov,mp3,nistsphere,ogg,pvf,"
    "voc,w64,wav,wv";

void free_input(AVIOContext** input) {
  av_free((*input)->buffer);
  avio_context_free(input);
}

bool is_default(const AVStream& stream) {
  return (stream.disposition & AV_DISPOSITION_DEFAULT) != 0;
}

class FileDecoder {
 public:
  explicit FileDecoder(MonoWriter& writer) : writer_(writer) {}

  Status open_stream(InputFile& file) {
    constexpr int kBufferBytes = 1 << 16;
    has_placeholder_size_ = file.has_placeholder_size();
    input_.reset(avio_alloc_context(static_cast<uint8_t*>(av_malloc(kBufferBytes)), kBufferBytes, 0,
                                    &file, InputFile::read_bytes, nullptr, InputFile::seek_to));
    AVFormatContext* container = avformat_alloc_context();
    container->pb = input_.get();
    container->format_whitelist = av_strdup(kContainerNames);
    container->protocol_whitelist = av_strdup("none");
    // Probing decodes no cover picture or video.
    container->codec_whitelist = av_strdup(list_audio_decoders().c_str());
    int code = avformat_open_input(&container, "", nullptr, nullptr);
    track_.container.reset(container);
    if (code >= 0 && (track_.is_container("matroska") || track_.is_container("asf"))) {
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
      if (is_audio &&
          (track_.stream == nullptr || (is_default(*stream) && !is_default(*track_.stream))))
        track_.stream = stream;
    }
    return track_.stream != nullptr ? open_codec() : make_file_error("it has no audio track");
  }

  Status decode_packets() {
    constexpr size_t kMaxPendingPackets = 16;
    const LibavPointer<AVPacket, av_packet_free> packet(av_packet_alloc());
    int code = 0;
    for (bool is_first = true; (code = av_read_frame(track_.container.get(), packet.get())) >= 0;
         av_packet_unref(packet.get())) {
      if (packet->stream_index != track_.stream->index) {
        AVStream& stream = *track_.get_streams()[packet->stream_index];
        if (std::exchange(stream.discard, AVDISCARD_ALL) != AVDISCARD_ALL)
          timeline_.record_first_packet(*packet);
        continue;
      }
      if (shows_damage(*packet))
        return make_corruption_error(writer_.get_written_s(), AVERROR_INVALIDDATA);
      if (std::exchange(is_first, false)) delay_.inspect_first_packet(*packet);
      pending_packets_.emplace_back(av_packet_clone(packet.get()));
      if (pending_packets_.size() < kMaxPendingPackets && timeline_.awaits_first_picture())
        continue;
      if (Status status = decode_pending_packets(); !status) return status;
    }
    // Tags after the last frame make the demuxers of bare streams fail.
    if (code != AVERROR_EOF && !track_.is_container("aac") && !track_.is_container("mp3")) {
      return make_corruption_error(writer_.get_written_s(), code);
    }
    Status status = decode_pending_packets();
    if (status) status = decode_packet(nullptr);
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

  [[nodiscard]] bool shows_damage(const AVPacket& packet) const {
    if (demuxer_error_offset_ && packet.pos > *demuxer_error_offset_) return true;
    // Any bytes decode as Opus, but no encoder writes a long packet of zeros.
    constexpr int kMinZeroedBytes = 16;
    return track_.codec->codec_id == AV_CODEC_ID_OPUS && packet.size >= kMinZeroedBytes &&
           std::count(packet.data, packet.data + packet.size, 0) == packet.size;
  }

  Status decode_pending_packets() {
    for (const auto& packet : std::exchange(pending_packets_, {})) {
      if (Status status = decode_packet(packet.get()); !status) return status;
    }
    return {};
  }

  Status open_codec() {
    const AVCodecParameters& parameters = *track_.stream->codecpar;
    const AVCodec* codec = avcodec_find_decoder(parameters.codec_id);
    track_.codec.reset(avcodec_alloc_context3(codec));
    int code = avcodec_parameters_to_context(track_.codec.get(), &parameters);
    track_.codec->pkt_timebase = track_.stream->time_base;
    // Other codecs' checksums are optional, and some encoders get them wrong.
    if (parameters.codec_id == AV_CODEC_ID_FLAC)
      track_.codec->err_recognition = AV_EF_CRCCHECK | AV_EF_EXPLODE;
    // libavformat ends a Vorbis stream of one page at the wrong sample.
    if (parameters.codec_id == AV_CODEC_ID_VORBIS && track_.is_container("ogg") &&
        track_.stream->duration > 0 && track_.stream->start_time == 0)
      remaining_sample_count_ = track_.stream->duration;
    if (delay_.has_one_frame_wma_delay() || remaining_sample_count_)
      track_.codec->flags2 |= AV_CODEC_FLAG2_SKIP_MANUAL;
    if (code >= 0) code = avcodec_open2(track_.codec.get(), codec, nullptr);
    if (code >= 0) return {};
    return make_libav_error(fmt::format("{} with {} channels at {} Hz is not supported",
                                        avcodec_get_name(parameters.codec_id),
                                        parameters.ch_layout.nb_channels, parameters.sample_rate),
                            code);
  }

  /// Samples before granule position 0, which a cut without re-encoding leaves, are not part of the
  /// stream (Vorbis I, section A.2).
  void trim_vorbis_frame() {
    if (std::exchange(is_first_frame_, false) && frame_->pts != AV_NOPTS_VALUE && frame_->pts < 0) {
      *remaining_sample_count_ -= frame_->pts;
      writer_.skip_leading_samples(
          std::llround(-track_.convert_to_seconds(frame_->pts) * kSampleRate));
    }
    frame_->nb_samples =
        static_cast<int>(std::min<int64_t>(frame_->nb_samples, *remaining_sample_count_));
    *remaining_sample_count_ -= frame_->nb_samples;
  }

  /// A null `packet` drains the codec.
  Status decode_packet(const AVPacket* packet) {
    int code = avcodec_send_packet(track_.codec.get(), packet);
    while (code >= 0 && (code = avcodec_receive_frame(track_.codec.get(), frame_.get())) >= 0) {
      if (interior_error_code_)
        return make_corruption_error(writer_.get_written_s(), *interior_error_code_);
      Status status = timeline_.align_frame(*frame_);
      if (remaining_sample_count_) trim_vorbis_frame();
      if (status) status = writer_.write_frame(*frame_);
      if (!status) return status;
    }
    // Bytes before the first frame or after the last one are tags. check_length() covers the rest.
    if (code != AVERROR(EAGAIN) && code != AVERROR_EOF && writer_.get_written_count() > 0)
      interior_error_code_ = code;
    return {};
  }

  /// Returns 0 if the file does not state it.
  [[nodiscard]] double get_stated_duration_s() const {
    if (has_placeholder_size_) return 0;
    if (track_.is_container("caf") && av_get_exact_bits_per_sample(track_.codec->codec_id) > 0) {
      return track_.convert_to_seconds(track_.stream->nb_frames);
    }
    if (track_.container->duration_estimation_method == AVFMT_DURATION_FROM_BITRATE) return 0;
    // The granule positions of Ogg Opus count the pre-skip (RFC 7845, section 4.3).
    if (track_.is_container("ogg") && track_.codec->codec_id == AV_CODEC_ID_OPUS) {
      const uint64_t pre_skip =
          read_integer(track_.get_codec_configuration(), 10, 2, std::endian::little);
      return track_.convert_to_seconds(std::max<int64_t>(track_.stream->duration, 0) -
                                       static_cast<int64_t>(pre_skip));
    }
    // The duration of an MP4 track can leave out the time before its start.
    if (!track_.is_container("matroska")) {
      const int last_index = avformat_index_get_entries_count(track_.stream) - 1;
      return track_.convert_to_seconds(
          std::max({track_.stream->duration,
                    track_.get_mp4_timestamp(track_.stream, last_index).value_or(0), int64_t{0}}));
    }
    // Matroska states only the duration of its longest track.
    if (track_.container->nb_streams > 1 && !demuxer_error_offset_) return 0;
    return static_cast<double>(std::max<int64_t>(track_.container->duration, 0)) / AV_TIME_BASE;
  }

  /// How many samples of delay and padding the stated duration can include.
  [[nodiscard]] double get_max_padding_samples() const {
    if (track_.codec->codec_id != AV_CODEC_ID_ALAC || !track_.is_container("caf"))
      return 3.0 * track_.codec->frame_size;
    // The last packet counts as full. ALAC's configuration has the length of a full one.
    return static_cast<double>(
        read_integer(track_.get_codec_configuration(), 12, 4, std::endian::big));
  }

  [[nodiscard]] Status check_length() const {
    const double stated_s = get_stated_duration_s();
    // At a low sample rate, the delay and padding exceed the tolerance.
    const double padding_s = get_max_padding_samples() / std::max(track_.codec->sample_rate, 1);
    const double written_s = writer_.get_written_s() - initial_written_s_;
    if (timeline_.get_output_start_s() + written_s >=
        stated_s - std::max(kTimestampToleranceS, padding_s))
      return {};
    return make_file_error(
        fmt::format("it is truncated or corrupt: it has {:.1f} of {:.1f} s", written_s, stated_s));
  }

  LibavPointer<AVIOContext, free_input> input_;
  AudioTrack track_;
  LibavPointer<AVFrame, av_frame_free> frame_{av_frame_alloc()};
  std::vector<LibavPointer<AVPacket, av_packet_free>> pending_packets_;
  /// An error that counts only if more audio follows it.
  std::optional<int> interior_error_code_;
  std::optional<int64_t> demuxer_error_offset_;
  /// Set if the end is trimmed here instead of by libavcodec.
  std::optional<int64_t> remaining_sample_count_;
  bool is_first_frame_ = true;
  bool has_placeholder_size_ = false;
  MonoWriter& writer_;
  /// What earlier links of a chained file have written.
  const double initial_written_s_ = writer_.get_written_s();
  EncoderDelay delay_{track_};
  TrackTimeline timeline_{track_, delay_, writer_};
};

Status decode_file(InputFile& file, MonoWriter& writer) {
  if (Status status = check_truncation(file.get_bytes()); !status) return status;
  for (const auto decode : {decode_uncommon_wav, decode_32_bit_flac}) {
    if (const std::optional<Status> status = decode(file.get_bytes(), writer)) return *status;
  }
  FileDecoder decoder(writer);
  const Status status = decoder.open_stream(file);
  return status ? decoder.decode_packets() : status;
}

}  // namespace

Status decode_standard_input(OutputSignal signal) {
  av_log_set_level(AV_LOG_QUIET);
  const Result<std::string_view> content = map_standard_input();
  if (!content) return content.error();
  MonoWriter writer(signal);
  // libavformat would decode a chain's links as one stream, with the padding between them.
  for (std::string_view bytes = skip_id3_tags(*content); !bytes.empty();) {
    InputFile file(get_first_ogg_link(bytes));
    bytes.remove_prefix(file.get_bytes().size());
    if (Status status = decode_file(file, writer); !status) return status;
  }
  const Status status = writer.flush_samples();
  return status && writer.get_written_count() == 0 ? make_file_error("it contains no samples")
                                                   : status;
}

}  // namespace cuckoo::decoder
