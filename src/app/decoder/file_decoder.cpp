#include "app/decoder/file_decoder.h"

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <vector>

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
/// Encoders reorder up to three video frames. The fraction covers the rounding of timestamps.
constexpr double kMaxReorderFrames = 3.5;
/// FFmpeg writes the start time of an MP4 track in milliseconds.
constexpr double kEditListResolutionS = 0.001;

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
      if (is_audio && (stream_ == nullptr || (is_default(*stream) && !is_default(*stream_))))
        stream_ = stream;
    }
    return stream_ != nullptr ? open_codec() : make_file_error("it has no audio track");
  }

  Status decode_packets() {
    const LibavPointer<AVPacket, av_packet_free> packet(av_packet_alloc());
    int code = 0;
    for (bool is_first = true; (code = av_read_frame(container_.get(), packet.get())) >= 0;
         av_packet_unref(packet.get())) {
      if (packet->stream_index != stream_->index) {
        discard_stream(*packet);
        continue;
      }
      if (shows_damage(*packet)) return make_corruption_error(AVERROR_INVALIDDATA);
      if (std::exchange(is_first, false)) inspect_first_packet(*packet);
      pending_packets_.emplace_back(av_packet_clone(packet.get()));
      if (awaits_first_picture()) continue;
      if (Status status = decode_pending_packets(); !status) return status;
    }
    // Tags after the last frame make the demuxers of bare streams fail.
    if (code != AVERROR_EOF && !is_container("aac") && !is_container("mp3")) {
      return make_corruption_error(code);
    }
    Status status = decode_pending_packets();
    if (status) status = decode_packet(nullptr);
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

  /// Keeps only the start time of the stream of `packet`. Without a video decoder, libavformat
  /// reports that of another stream for H.264 in Matroska.
  void discard_stream(const AVPacket& packet) {
    AVStream& stream = *container_->streams[packet.stream_index];
    if (std::exchange(stream.discard, AVDISCARD_ALL) != AVDISCARD_ALL)
      first_timestamps_.emplace(stream.index, packet.pts);
  }

  /// In Matroska, the first picture sets the origin, and can follow the first audio packets.
  [[nodiscard]] bool awaits_first_picture() const {
    constexpr size_t kMaxPendingPackets = 16;
    return is_first_frame_ && is_container("matroska") && has_video() &&
           pending_packets_.size() < kMaxPendingPackets &&
           std::ranges::none_of(
               first_timestamps_,
               [&](const auto& entry) { return is_video(container_->streams[entry.first]); });
  }

  Status decode_pending_packets() {
    for (const auto& packet : std::exchange(pending_packets_, {})) {
      if (Status status = decode_packet(packet.get()); !status) return status;
    }
    return {};
  }

  void inspect_first_packet(const AVPacket& packet) {
    has_stated_delay_ =
        av_packet_get_side_data(&packet, AV_PKT_DATA_SKIP_SAMPLES, nullptr) != nullptr;
    // FFmpeg's AAC encoder writes its name into a fill element, unless it is in bit-exact mode. Its
    // packets of silence also differ from other encoders', by their global gain.
    const std::string_view bytes(reinterpret_cast<const char*>(packet.data), packet.size);
    constexpr size_t kAdtsHeaderBytes = 7;
    const std::string_view elements =
        bytes.substr(is_container("aac") ? std::min(kAdtsHeaderBytes, bytes.size()) : 0);
    has_ffmpeg_name_ = bytes.find("Lavc") != std::string_view::npos;
    // Every layout starts with a single channel or a channel pair.
    has_ffmpeg_signature_ = has_ffmpeg_name_ || elements.starts_with("\x01\x18\x20") ||
                            elements.starts_with("\x21\x10\x04\x60\x8C");
    // mkvmerge keeps the silent frame with an MP3 file's header, whose tag ends within 42 bytes.
    const std::string_view head = bytes.substr(0, 42);
    has_mp3_header_frame_ =
        head.find("Xing") != std::string_view::npos || head.find("Info") != std::string_view::npos;
  }

  [[nodiscard]] std::string_view get_codec_configuration() const {
    return {reinterpret_cast<const char*>(codec_->extradata),
            static_cast<size_t>(codec_->extradata_size)};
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
    const std::string_view configuration = get_codec_configuration();
    if (codec_->codec_id == AV_CODEC_ID_WMAV1)
      return configuration == std::string_view("\0\0\1\0", 4);
    return codec_->codec_id == AV_CODEC_ID_WMAV2 &&
           configuration == std::string_view("\0\0\0\0\1\0\0\0\0\0", 10);
  }

  [[nodiscard]] bool is_frame_silent() const {
    if (frame_->format != AV_SAMPLE_FMT_FLTP) return false;
    const std::span planes(frame_->extended_data, frame_->ch_layout.nb_channels);
    return std::ranges::all_of(planes, [&](const uint8_t* plane) {
      const std::span samples(reinterpret_cast<const float*>(plane), frame_->nb_samples);
      return std::ranges::all_of(samples, [](float sample) { return sample == 0; });
    });
  }

  /// In samples. `frame_` is the first frame.
  [[nodiscard]] int estimate_aac_delay() const {
    constexpr int kAacFrameSamples = 1024;
    constexpr int kMinAacDelay = 1024;
    // Android's encoder delays by 2,048 samples.
    constexpr int kAppleAacDelay = 2112;
    // HE-AAC runs AAC at half the sample rate, and its decoder's filter bank adds 962 samples.
    // mkvmerge marks any ADTS stream of up to 24 kHz as HE-AAC.
    if (frame_->nb_samples == 2 * kAacFrameSamples)
      return 2 * (has_ffmpeg_signature_ ? kMinAacDelay : kAppleAacDelay) + 962;
    if (is_container("caf")) return kAppleAacDelay;
    if (has_ffmpeg_signature_ || frame_->nb_samples != kAacFrameSamples) return kMinAacDelay;
    // A longer delay leaves the first packet empty. One with sound can also be from a cut stream.
    if (!is_frame_silent()) return kMinAacDelay;
    // At these rates, only a value near the mean is within 25 ms of both delays.
    const bool uses_mean = frame_->sample_rate >= 22'050 && frame_->sample_rate < 44'100;
    return uses_mean ? (kMinAacDelay + kAppleAacDelay) / 2 : kAppleAacDelay;
  }

  /// libavcodec removes the delay that a file states. Where it states none, this returns that of
  /// the usual encoder. `frame_` is the first frame.
  [[nodiscard]] double get_unstated_delay_s() const {
    constexpr int kLameDelay = 1105;
    if (has_stated_delay_) return 0;
    double delay = has_one_frame_wma_delay() ? frame_->nb_samples : 0;
    if (codec_->codec_id == AV_CODEC_ID_MP3)
      delay = kLameDelay + (has_mp3_header_frame_ ? frame_->nb_samples : 0);
    if (codec_->codec_id == AV_CODEC_ID_AAC) delay = estimate_aac_delay();
    return delay / std::max(frame_->sample_rate, 1);
  }

  /// Whether each packet has its own timestamp, on a timeline that begins at 0.
  [[nodiscard]] bool has_timeline() const {
    return is_container("matroska") || is_container("mov");
  }

  /// Returns the decoding time of packet `index` of `stream`, if an MP4 sample table has it.
  [[nodiscard]] std::optional<int64_t> get_mp4_timestamp(AVStream* stream, int index) const {
    const AVIndexEntry* entry = avformat_index_get_entry(stream, index);
    if (!is_container("mov") || entry == nullptr) return std::nullopt;
    return entry->timestamp;
  }

  /// A muxer that avoids negative timestamps delays every track by the time that a video needs to
  /// reorder its frames. Returns 0 unless that explains how long after `base_s` `stream` starts.
  [[nodiscard]] double get_reorder_delay_s(AVStream* stream, double base_s) const {
    const AVCodecDescriptor* codec = avcodec_descriptor_get(stream->codecpar->codec_id);
    if (codec == nullptr || (codec->props & AV_CODEC_PROP_REORDER) == 0) return 0;
    const auto get_offset_s = [&](int64_t timestamp) {
      return static_cast<double>(timestamp) * av_q2d(stream->time_base) - base_s;
    };
    if (is_container("mov")) {
      const std::optional<int64_t> timestamp = get_mp4_timestamp(stream, 0);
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

  [[nodiscard]] double get_origin_s() const {
    const double start_s =
        static_cast<double>(std::max<int64_t>(container_->start_time, 0)) / AV_TIME_BASE;
    if (!has_timeline()) return start_s;
    const double base_s = start_s > kMaxStartTimeS ? start_s : 0;
    double delay_s = 0;
    for (AVStream* stream : std::span(container_->streams, container_->nb_streams))
      delay_s = std::max(delay_s, get_reorder_delay_s(stream, base_s));
    return base_s + delay_s;
  }

  /// Without an edit list, an MP4 track starts at 0, and the duration of its first packet includes
  /// the time before the real start. Returns the real start, and moves `frame_` there.
  int64_t correct_first_timestamp() {
    const std::optional<int64_t> next_timestamp = get_mp4_timestamp(stream_, 1);
    if (!next_timestamp) return stream_->start_time;
    // If an edit list cuts off such a packet, libavcodec skips its whole duration in samples.
    if (get_mp4_timestamp(stream_, 0) < 0) return std::max(stream_->start_time, frame_->pts);
    // libavformat adds the delay that an iTunSMPB tag states to `start_time`.
    if (has_stated_delay_ && get_mp4_timestamp(stream_, 0) == 0 && stream_->start_time > 0)
      return 0;
    const int64_t timestamp =
        *next_timestamp -
        av_rescale_q(frame_->nb_samples, {1, frame_->sample_rate}, stream_->time_base);
    frame_->pts = std::max(frame_->pts, timestamp);
    return std::max(stream_->start_time, timestamp);
  }

  /// A cover picture does not count.
  static bool is_video(const AVStream* stream) {
    return stream->codecpar->codec_type == AVMEDIA_TYPE_VIDEO &&
           (stream->disposition & AV_DISPOSITION_ATTACHED_PIC) == 0;
  }

  [[nodiscard]] bool has_video() const {
    return std::ranges::any_of(std::span(container_->streams, container_->nb_streams), is_video);
  }

  /// Audio that was copied out of an MP4 video without an edit list starts at `origin_s`, and the
  /// duration of its first packet still includes the video's reorder delay.
  [[nodiscard]] bool may_keep_reorder_delay(double origin_s) const {
    const std::optional<int64_t> timestamp = get_mp4_timestamp(stream_, 0);
    return !has_video() && timestamp &&
           std::abs(convert_to_seconds(*timestamp) - origin_s) <= kEditListResolutionS;
  }

  /// Returns how long after `origin_s` the first packet can be without the track being late.
  [[nodiscard]] double get_start_tolerance_s(double origin_s, double packet_time_s) const {
    if (is_container("matroska") && !has_video() && container_->start_time > 0) {
      const bool is_aac = codec_->codec_id == AV_CODEC_ID_AAC;
      const double frame_s = static_cast<double>(frame_->nb_samples) / frame_->sample_rate;
      // mkvmerge drops the packets of a stated delay, and gives the next one its real time.
      const bool may_lack_delay =
          is_aac && !has_ffmpeg_name_ && packet_time_s <= frame_s + kEditListResolutionS;
      // It also keeps the reorder delay of a video that it omits, as the start of the file.
      const AVDictionaryEntry* muxer = av_dict_get(container_->metadata, "encoder", nullptr, 0);
      if (!may_lack_delay && muxer != nullptr &&
          std::string_view(muxer->value).starts_with("libebml"))
        return kTimestampToleranceS;
      if (is_aac) return kEditListResolutionS;
    }
    // A muxer puts the delay before the track's start wherever the timeline has space for it.
    return has_timeline() && !may_keep_reorder_delay(origin_s) ? kMaxLeadS : kTimestampToleranceS;
  }

  /// Removes the encoder's delay, or writes the silence before a track that starts late.
  Status align_first_frame() {
    const double origin_s = get_origin_s();
    const double packet_time_s = convert_to_seconds(correct_first_timestamp());
    const double time_s =
        frame_->pts == AV_NOPTS_VALUE ? origin_s : convert_to_seconds(frame_->pts);
    if (packet_time_s - origin_s > get_start_tolerance_s(origin_s, packet_time_s)) {
      output_start_s_ = origin_s;
      return write_gap(time_s - origin_s);
    }
    first_frame_time_s_ = time_s;
    const double delay_s = get_unstated_delay_s();
    output_start_s_ = has_timeline() ? time_s + delay_s : origin_s;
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
    double gap_s = time_s - next_time_s_.value_or(time_s);
    if (next_time_s_ && first_frame_time_s_) {
      // The first picture, which can move the origin, can follow the first frame in the file.
      double max_ignored_s = std::max(get_origin_s() - *first_frame_time_s_, 0.0);
      // A copy without the video keeps its reorder delay too.
      if (!has_video() && gap_s <= kTimestampToleranceS) max_ignored_s = kTimestampToleranceS;
      first_frame_time_s_.reset();
      const double ignored_s = std::clamp(gap_s, 0.0, max_ignored_s);
      gap_s -= ignored_s;
      output_start_s_ += ignored_s;
    }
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
    if (has_placeholder_size_) return 0;
    if (is_container("caf") && av_get_exact_bits_per_sample(codec_->codec_id) > 0) {
      return convert_to_seconds(stream_->nb_frames);
    }
    if (container_->duration_estimation_method == AVFMT_DURATION_FROM_BITRATE) return 0;
    // The duration of an MP4 track can leave out the time before its start.
    if (!is_container("matroska")) {
      const int last_index = avformat_index_get_entries_count(stream_) - 1;
      return convert_to_seconds(std::max(
          {stream_->duration, get_mp4_timestamp(stream_, last_index).value_or(0), int64_t{0}}));
    }
    // Matroska states only the duration of its longest track.
    if (container_->nb_streams > 1 && !demuxer_error_offset_) return 0;
    return static_cast<double>(std::max<int64_t>(container_->duration, 0)) / AV_TIME_BASE;
  }

  /// How many samples of delay and padding the stated duration can include.
  [[nodiscard]] double get_max_padding_samples() const {
    if (codec_->codec_id != AV_CODEC_ID_ALAC || !is_container("caf"))
      return 3.0 * codec_->frame_size;
    // The last packet counts as full. ALAC's configuration has the length of a full one.
    return static_cast<double>(read_integer(get_codec_configuration(), 12, 4, std::endian::big));
  }

  [[nodiscard]] Status check_length() const {
    const double stated_s = get_stated_duration_s();
    // At a low sample rate, the delay and padding exceed the tolerance.
    const double padding_s = get_max_padding_samples() / std::max(codec_->sample_rate, 1);
    if (output_start_s_ + writer_.get_written_s() >=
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
  std::vector<LibavPointer<AVPacket, av_packet_free>> pending_packets_;
  /// An error that counts only if more audio follows it.
  std::optional<int> interior_error_code_;
  std::optional<double> next_time_s_;
  std::optional<int64_t> demuxer_error_offset_;
  /// The file's time of the first written sample.
  double output_start_s_ = 0;
  /// Set until the second frame. A copy of an MP4 track without an edit list has a gap between the
  /// two, whose part before the origin is ignored.
  std::optional<double> first_frame_time_s_;
  /// By the index of each other stream that has had a packet.
  std::map<int, int64_t> first_timestamps_;
  bool has_placeholder_size_ = false;
  bool has_stated_delay_ = false;
  bool has_mp3_header_frame_ = false;
  bool has_ffmpeg_name_ = false;
  bool has_ffmpeg_signature_ = false;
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
