#include "coordinator/renditions/rendition_files.h"

#include <fmt/format.h>

#include <cstring>

#include "audio/opus_codec.h"
#include "audio/synthetic_voice.h"
#include "coordinator/export/renderer_identity.h"
#include "coordinator/renditions/libavcodec.h"
#include "protocol/crypto.h"

namespace cuckoo::renditions {
namespace {

constexpr std::array<FileFormat, 5> kAudioFormats = {{
    {"m4a", "audio/mp4", create_m4a_renderer},
    {"mp3", "audio/mpeg", create_mp3_renderer},
    {"opus", "audio/ogg; codecs=opus", create_opus_renderer},
    {"flac", "audio/flac", create_flac_renderer},
    {"wav", "audio/wav", create_wav_renderer},
}};

/// Stereo WAV holds 6.2 hours.
constexpr int64_t kMaxRenditionHours = 6;

/// A fifth of a second of one singer.
exporting::Take make_probe_take() {
  constexpr uint32_t kFrameCount = 10;
  const auto packets = audio::encode_stream(audio::synthesize_voice(1, kFrameCount, 2),
                                            audio::kUplinkEncoderSettings);
  exporting::Take take{.passes = {{{1, 1, 0, kFrameCount}}}};
  take.description.add_participants()->set_member_id(1);
  take.read_frames = [packets](const exporting::FrameRange&) {
    std::vector<exporting::StoredPacket> frames;
    frames.reserve(packets.size());
    for (const audio::Packet& packet : packets)
      frames.push_back({static_cast<uint32_t>(frames.size()), std::string(as_string_view(packet))});
    return frames;
  };
  return take;
}

}  // namespace

Result<const FileFormat*> find_audio_format(std::string_view extension) {
  const auto* format = std::ranges::find(kAudioFormats, extension, &FileFormat::extension);
  if (format != kAudioFormats.end()) return format;
  return Error{ErrorCode::kInvalidArgument, "format must be m4a, mp3, opus, flac or wav"};
}

Result<RendererPointer> open_rendition_file(const std::shared_ptr<const Rendition>& rendition,
                                            const FileFormat& format) {
  const int64_t sample_count = rendition->plan.sample_count;
  if (sample_count > kMaxRenditionHours * 3600 * kSampleRate) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("a rendition is at most {} hours long; save a mix with a trim",
                             kMaxRenditionHours)};
  }
  return format.create_renderer(std::bind_front(&Rendition::mix_samples, rendition), sample_count,
                                rendition->title);
}

api::RenditionPeaks reduce_peaks(std::string_view file_bytes, size_t bucket_count) {
  std::vector<int16_t> values(file_bytes.size() / sizeof(int16_t));
  std::memcpy(values.data(), file_bytes.data(), values.size() * sizeof(int16_t));
  api::RenditionPeaks peaks;
  for (size_t bucket = 0; bucket < bucket_count; ++bucket) {
    const size_t first = bucket * values.size() / bucket_count;
    const size_t end = std::max(first + 1, (bucket + 1) * values.size() / bucket_count);
    const float peak = *std::max_element(values.begin() + first, values.begin() + end);
    peaks.add_peaks(std::round(peak / 32768 * 10'000) / 10'000);
  }
  return peaks;
}

Result<std::string> compute_rendition_identity() {
  // Raise it with any change to the rendered bytes.
  constexpr int kRenditionVersion = 5;
  const Result<std::string> libraries = get_libavcodec_versions();
  if (!libraries) return libraries.error();
  Result<Rendition> probe = plan_rendition(make_probe_take(), {}, std::nullopt);
  if (!probe) return probe.error();
  // 16 bits would hide the last bits of the arithmetic.
  const Result<Stereo> samples = probe->mix_samples(0, probe->plan.sample_count);
  if (!samples) return samples.error();
  std::string text =
      fmt::format("{} {} {} {}", kRenditionVersion, exporting::get_renderer_identity(), *libraries,
                  fmt::join(samples->left, " "));
  const auto rendition = std::make_shared<const Rendition>(std::move(*probe));
  for (const FileFormat& format : kAudioFormats) {
    const Result<std::string> bytes = (*open_rendition_file(rendition, format))->render_chunk(0);
    if (!bytes) return bytes.error();
    text += *bytes;
  }
  return fmt::format("{:02x}", fmt::join(protocol::compute_sha256(as_byte_span(text)), ""));
}

}  // namespace cuckoo::renditions
