#include "app/decoder/encoder_delay.h"

namespace cuckoo::decoder {
namespace {

bool is_frame_silent(const AVFrame& frame) {
  if (frame.format != AV_SAMPLE_FMT_FLTP) return false;
  const std::span planes(frame.extended_data, frame.ch_layout.nb_channels);
  return std::ranges::all_of(planes, [&](const uint8_t* plane) {
    const std::span samples(reinterpret_cast<const float*>(plane), frame.nb_samples);
    return std::ranges::all_of(samples, [](float sample) { return sample == 0; });
  });
}

/// Whether a codec has no delay, or one that libavcodec removes without being told.
bool has_no_delay(AVCodecID id) {
  const AVCodecDescriptor& codec = *avcodec_descriptor_get(id);
  const std::string_view name = codec.name;
  return (codec.props & AV_CODEC_PROP_LOSSLESS) != 0 || name.starts_with("pcm_") ||
         name.starts_with("adpcm_") || name.starts_with("gsm") || name.starts_with("wma") ||
         id == AV_CODEC_ID_VORBIS;
}

}  // namespace

void EncoderDelay::inspect_first_packet(const AVPacket& packet) {
  is_stated_ = av_packet_get_side_data(&packet, AV_PKT_DATA_SKIP_SAMPLES, nullptr) != nullptr;
  // FFmpeg's AAC encoder writes its name into a fill element, unless it is in bit-exact mode. Its
  // packets of silence also differ from other encoders', by their global gain.
  const std::string_view bytes(reinterpret_cast<const char*>(packet.data), packet.size);
  constexpr size_t kAdtsHeaderBytes = 7;
  const std::string_view elements =
      bytes.substr(track_.is_container("aac") ? std::min(kAdtsHeaderBytes, bytes.size()) : 0);
  has_ffmpeg_name_ = bytes.find("Lavc") != std::string_view::npos;
  // Every layout starts with a single channel or a channel pair.
  has_ffmpeg_signature_ = has_ffmpeg_name_ || elements.starts_with("\x01\x18\x20") ||
                          elements.starts_with("\x21\x10\x04\x60\x8C");
  // mkvmerge keeps the silent frame with an MP3 file's header, whose tag ends within 42 bytes.
  const std::string_view head = bytes.substr(0, 42);
  has_mp3_header_frame_ =
      head.find("Xing") != std::string_view::npos || head.find("Info") != std::string_view::npos;
}

bool EncoderDelay::has_one_frame_wma_delay() const {
  const std::string_view configuration = track_.get_codec_configuration();
  if (track_.codec->codec_id == AV_CODEC_ID_WMAV1)
    return configuration == std::string_view("\0\0\1\0", 4);
  return track_.codec->codec_id == AV_CODEC_ID_WMAV2 &&
         configuration == std::string_view("\0\0\0\0\1\0\0\0\0\0", 10);
}

int EncoderDelay::estimate_aac_delay(const AVFrame& first_frame) const {
  constexpr int kAacFrameSamples = 1024;
  constexpr int kMinAacDelay = 1024;
  // Android's encoder delays by 2,048 samples.
  constexpr int kAppleAacDelay = 2112;
  // HE-AAC runs AAC at half the sample rate, and its decoder's filter bank adds 962 samples.
  // mkvmerge marks any ADTS stream of up to 24 kHz as HE-AAC.
  if (first_frame.nb_samples == 2 * kAacFrameSamples)
    return 2 * (has_ffmpeg_signature_ ? kMinAacDelay : kAppleAacDelay) + 962;
  if (track_.is_container("caf")) return kAppleAacDelay;
  if (has_ffmpeg_signature_ || first_frame.nb_samples != kAacFrameSamples) return kMinAacDelay;
  // A longer delay leaves the first packet empty. One with sound can also be from a cut stream.
  if (!is_frame_silent(first_frame)) return kMinAacDelay;
  // At these rates, only a value near the mean is within 25 ms of both delays.
  const bool uses_mean = first_frame.sample_rate >= 22'050 && first_frame.sample_rate < 44'100;
  return uses_mean ? (kMinAacDelay + kAppleAacDelay) / 2 : kAppleAacDelay;
}

EncoderDelay::Estimate EncoderDelay::estimate_delay(const AVFrame& first_frame) const {
  constexpr int kLameDelay = 1105;
  constexpr int kLibopusDelay = 312;
  if (has_one_frame_wma_delay()) return {first_frame.nb_samples};
  switch (track_.codec->codec_id) {
    case AV_CODEC_ID_AAC:
      return {estimate_aac_delay(first_frame), has_ffmpeg_signature_};
    case AV_CODEC_ID_MP3:
      return {kLameDelay + (has_mp3_header_frame_ ? first_frame.nb_samples : 0), false};
    case AV_CODEC_ID_OPUS:
      // Every other container has the header with the pre-skip.
      return track_.is_container("caf") ? Estimate{kLibopusDelay, false} : Estimate{};
    case AV_CODEC_ID_DTS:
      return {512, false};
    // The filter banks of these formats set their delays.
    case AV_CODEC_ID_MP1:
    case AV_CODEC_ID_MP2:
      return {481};
    case AV_CODEC_ID_AC3:
    case AV_CODEC_ID_EAC3:
      return {256};
    case AV_CODEC_ID_ADPCM_G722:
      return {22};
    case AV_CODEC_ID_SPEEX:
      // By the frame size of the narrowband, wideband and ultra-wideband modes.
      return {first_frame.nb_samples <= 160   ? 80
              : first_frame.nb_samples <= 320 ? 223
                                              : 509,
              false};
    default:
      return {0, has_no_delay(track_.codec->codec_id)};
  }
}

double EncoderDelay::estimate_unstated_delay_s(const AVFrame& first_frame) const {
  if (is_stated_) return 0;
  const Estimate estimate = estimate_delay(first_frame);
  const double delay_s = 1.0 * estimate.sample_count / std::max(first_frame.sample_rate, 1);
  if (!estimate.is_certain) {
    print_warning(fmt::format("it does not state its {} encoder's delay, so {:.0f} ms is assumed",
                              avcodec_get_name(track_.codec->codec_id), 1000 * delay_s));
  }
  return delay_s;
}

}  // namespace cuckoo::decoder
