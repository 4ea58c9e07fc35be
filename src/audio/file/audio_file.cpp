#include "audio/file/audio_file.h"

#include <fmt/core.h>
#include <samplerate.h>

#include <cmath>
#include <numeric>
#include <sndfile.hh>

#include "base/frame.h"

namespace cuckoo::audio {
namespace {

constexpr int64_t kMaxFileSeconds = 3600;
constexpr int64_t kBlockSamples = 4096;
constexpr const char* kNoSamplesMessage = "it contains no samples";

class SndfileReader final : public AudioReader {
 public:
  explicit SndfileReader(const std::filesystem::path& path, const std::string& name = "")
      : name_(name.empty() ? path.native() : name), file_(path.native()) {
    if (file_.error() != 0) {
      failure_ = file_.strError();
      if (file_.error() == SF_ERR_UNRECOGNISED_FORMAT) {
        failure_ += " Use WAV, AIFF, FLAC, Ogg or MP3; convert M4A, AAC and WebM first.";
      }
    } else if (file_.frames() == 0) {
      failure_ = kNoSamplesMessage;
    } else if (src_is_valid_ratio(get_ratio()) == 0) {
      failure_ = fmt::format("its sample rate of {} Hz is not supported", file_.samplerate());
    } else if (file_.samplerate() != kSampleRate) {
      int error = 0;
      converter_.reset(
          src_callback_new(supply_converter, SRC_SINC_MEDIUM_QUALITY, 1, &error, this));
      if (error != 0) failure_ = src_strerror(error);
    }
  }

  [[nodiscard]] Status get_status() const {
    if (failure_.empty()) return {};
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("cannot read audio file {}: {}", name_, failure_)};
  }

  Result<size_t> read_samples(std::span<float> samples) override {
    const size_t count = converter_ ? src_callback_read(converter_.get(), get_ratio(),
                                                        std::ssize(samples), samples.data())
                                    : read_mono_samples(samples);
    if (!failure_.empty()) return get_status().error();
    return count;
  }

  Result<std::vector<float>> read_all_samples() {
    if (!failure_.empty()) return get_status().error();
    // A streamed file states no length.
    const int64_t stated_seconds =
        file_.frames() == SF_COUNT_MAX ? 0 : file_.frames() / file_.samplerate();
    std::vector<float> samples;
    std::array<float, kBlockSamples> block;
    while (std::max(stated_seconds, std::ssize(samples) / kSampleRate) <= kMaxFileSeconds) {
      const Result<size_t> count = read_samples(block);
      if (!count) return count.error();
      if (*count == 0)
        return samples.empty() ? fail_with(kNoSamplesMessage) : Result(std::move(samples));
      samples.insert(samples.end(), block.begin(), block.begin() + *count);
    }
    return fail_with(fmt::format("it is longer than the limit of {} s", kMaxFileSeconds));
  }

 private:
  [[nodiscard]] double get_ratio() const {
    return static_cast<double>(kSampleRate) / file_.samplerate();
  }

  Error fail_with(std::string failure) {
    failure_ = std::move(failure);
    return get_status().error();
  }

  static long supply_converter(void* context, float** samples) {
    auto& reader = *static_cast<SndfileReader*>(context);
    *samples = reader.converter_input_.data();
    return reader.read_mono_samples(reader.converter_input_);
  }

  long read_mono_samples(std::span<float> samples) {
    const int channel_count = file_.channels();
    interleaved_.resize(samples.size() * channel_count);
    const sf_count_t count = file_.readf(interleaved_.data(), std::ssize(samples));
    if (file_.error() != 0) failure_ = file_.strError();
    for (sf_count_t index = 0; index < count; ++index) {
      const float* channels = &interleaved_[index * channel_count];
      samples[index] = std::accumulate(channels, channels + channel_count, 0.0F) /
                       static_cast<float>(channel_count);
      if (!std::isfinite(samples[index])) failure_ = "a sample is not a finite number";
    }
    return count;
  }

  std::string name_;
  SndfileHandle file_;
  std::string failure_;
  std::unique_ptr<SRC_STATE, decltype(&src_delete)> converter_{nullptr, src_delete};
  std::vector<float> interleaved_;
  std::array<float, kBlockSamples> converter_input_{};
};

}  // namespace

Result<std::unique_ptr<AudioReader>> open_audio_file(const std::filesystem::path& path,
                                                     const std::string& name) {
  auto reader = std::make_unique<SndfileReader>(path, name);
  if (const Status status = reader->get_status(); !status) return status.error();
  return {std::move(reader)};
}

Result<std::vector<float>> read_audio_file(const std::filesystem::path& path) {
  return SndfileReader(path).read_all_samples();
}

Status write_wav_file(const std::filesystem::path& path, int64_t sample_count,
                      const SampleSource& source) {
  SndfileHandle file(path.string(), SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_16, 1, kSampleRate);
  bool is_intact = file.error() == 0 && file.command(SFC_SET_CLIPPING, nullptr, SF_TRUE) == SF_TRUE;
  std::vector<float> block;
  for (int64_t index = 0; is_intact && index < sample_count; index += kBlockSamples) {
    block.assign(std::min(kBlockSamples, sample_count - index), 0);
    source(index, block);
    is_intact = file.write(block.data(), std::ssize(block)) == std::ssize(block);
  }
  if (is_intact) return {};
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("cannot write audio file {}: {}", path.string(), file.strError())};
}

Status write_wav_file(const std::filesystem::path& path, std::span<const float> samples) {
  return write_wav_file(path, std::ssize(samples), [&](int64_t index, std::span<float> block) {
    std::ranges::copy(samples.subspan(index, block.size()), block.begin());
  });
}

}  // namespace cuckoo::audio
