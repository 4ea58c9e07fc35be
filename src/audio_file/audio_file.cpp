#include "audio_file/audio_file.h"

#include <fmt/core.h>
#include <samplerate.h>

#include <cmath>
#include <numeric>
#include <sndfile.hh>

#include "common/frame.h"

namespace cuckoo::audio_file {
namespace {

constexpr int64_t kMaxFileSeconds = 3600;

Result<std::vector<float>> read_mono_samples(SndfileHandle& file) {
  constexpr sf_count_t kBlockFrames = 4096;
  if (file.error() != 0) return Error{ErrorCode::kInvalidArgument, file.strError()};
  const int channel_count = file.channels();
  // A streamed file states no length.
  const sf_count_t stated_count = file.frames() == SF_COUNT_MAX ? 0 : file.frames();
  std::vector<float> block(kBlockFrames * channel_count);
  std::vector<float> samples;
  while (const sf_count_t count = file.readf(block.data(), kBlockFrames)) {
    if (std::max<int64_t>(stated_count, std::ssize(samples)) >
        kMaxFileSeconds * file.samplerate()) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("it is longer than the limit of {} s", kMaxFileSeconds)};
    }
    for (sf_count_t index = 0; index < count; ++index) {
      const float* channels = &block[index * channel_count];
      const float sum = std::accumulate(channels, channels + channel_count, 0.0F);
      if (!std::isfinite(sum)) {
        return Error{ErrorCode::kInvalidArgument,
                     fmt::format("sample {} is not a finite number", samples.size())};
      }
      samples.push_back(sum / static_cast<float>(channel_count));
    }
  }
  if (file.error() != 0) return Error{ErrorCode::kInvalidArgument, file.strError()};
  if (samples.empty()) return Error{ErrorCode::kInvalidArgument, "it contains no samples"};
  return samples;
}

Result<std::vector<float>> convert_sample_rate(const std::vector<float>& input, int input_rate) {
  const double ratio = static_cast<double>(kSampleRate) / input_rate;
  std::vector<float> output(std::ceil(static_cast<double>(input.size()) * ratio));
  SRC_DATA conversion{.data_in = input.data(),
                      .data_out = output.data(),
                      .input_frames = std::ssize(input),
                      .output_frames = std::ssize(output),
                      .src_ratio = ratio};
  if (const int error = src_simple(&conversion, SRC_SINC_MEDIUM_QUALITY, 1)) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("sample rate {} Hz: {}", input_rate, src_strerror(error))};
  }
  output.resize(conversion.output_frames_gen);
  return output;
}

}  // namespace

Result<std::vector<float>> read_audio_file(const std::filesystem::path& path) {
  SndfileHandle file(path.string());
  auto samples = read_mono_samples(file);
  if (samples && file.samplerate() != kSampleRate) {
    samples = convert_sample_rate(*samples, file.samplerate());
  }
  if (samples) return samples;
  return Error{ErrorCode::kInvalidArgument, fmt::format("cannot read audio file {}: {}",
                                                        path.string(), samples.error().message)};
}

Status write_wav_file(const std::filesystem::path& path, std::span<const float> samples) {
  SndfileHandle file(path.string(), SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_16, 1, kSampleRate);
  if (file.error() == 0) {
    file.command(SFC_SET_CLIPPING, nullptr, SF_TRUE);
    if (file.write(samples.data(), std::ssize(samples)) == std::ssize(samples)) return {};
  }
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("cannot write audio file {}: {}", path.string(), file.strError())};
}

}  // namespace cuckoo::audio_file
