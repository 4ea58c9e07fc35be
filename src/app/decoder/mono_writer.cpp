#include "app/decoder/mono_writer.h"

#include <algorithm>
#include <cmath>
#include <cstdio>

namespace cuckoo::decoder {
namespace {

constexpr int kMinSampleRate = 1000;
constexpr int kMaxSampleRate = 768'000;
/// The limit of libswresample.
constexpr int kMaxChannelCount = 64;

/// Its output is planar floats. Returns a libav error code.
int create_converter(LibavPointer<SwrContext, swr_free>& converter, int channel_count,
                     AVSampleFormat input_format, int input_rate, int output_rate) {
  AVChannelLayout layout{.order = AV_CHANNEL_ORDER_UNSPEC, .nb_channels = channel_count};
  SwrContext* context = nullptr;
  const int code = swr_alloc_set_opts2(&context, &layout, AV_SAMPLE_FMT_FLTP, output_rate, &layout,
                                       input_format, input_rate, 0, nullptr);
  converter.reset(context);
  return code >= 0 ? swr_init(context) : code;
}

}  // namespace

Status MonoWriter::write_frame(const AVFrame& frame) {
  return write_planes({frame.format, frame.sample_rate, frame.ch_layout.nb_channels},
                      frame.ch_layout, const_cast<const uint8_t**>(frame.extended_data),
                      frame.nb_samples);
}

Status MonoWriter::write_interleaved(std::span<const float> samples, int sample_rate,
                                     int channel_count) {
  const auto* plane = reinterpret_cast<const uint8_t*>(samples.data());
  return write_planes({AV_SAMPLE_FMT_FLT, sample_rate, channel_count},
                      {.order = AV_CHANNEL_ORDER_UNSPEC, .nb_channels = channel_count}, &plane,
                      static_cast<int>(samples.size()) / channel_count);
}

Status MonoWriter::write_planes(const InputFormat& format, const AVChannelLayout& layout,
                                const uint8_t** planes, int sample_count) {
  if (!resampler_ || format != format_) {
    if (Status status = flush_samples(); !status) return status;
    if (Status status = open_resampler(format); !status) return status;
    downmix_.emplace(layout);
  }
  input_count_ += sample_count;
  planes_.resize(size_t{1} * sample_count * format.channel_count);
  std::array<uint8_t*, kMaxChannelCount> float_planes{};
  for (int channel = 0; channel < format.channel_count; ++channel)
    float_planes[channel] =
        reinterpret_cast<uint8_t*>(planes_.data() + size_t{1} * channel * sample_count);
  const int code =
      swr_convert(format_converter_.get(), float_planes.data(), sample_count, planes, sample_count);
  if (code < 0) return make_libav_error("its samples cannot be converted", code);
  const std::span<const float> samples =
      signal_ == OutputSignal::kMix
          ? channel_mixer_->mix_channels(planes_)
          : downmix_->mix_channels(planes_, signal_ == OutputSignal::kSide);
  const auto* mono = reinterpret_cast<const uint8_t*>(samples.data());
  return convert_samples(&mono, sample_count);
}

Status MonoWriter::write_silence(double duration_s) {
  static constexpr std::array<float, kFrameSamples> kSilence{};
  Status status = flush_samples();
  for (int64_t count = std::llround(duration_s * kSampleRate); status && count > 0;
       count -= kFrameSamples) {
    status = write_samples(std::span(kSilence).first(std::min<int64_t>(count, kFrameSamples)));
  }
  return status;
}

Status MonoWriter::flush_samples() {
  if (!resampler_) return {};
  int64_t max_output_count = INT_MAX;
  if (!has_resampler_output_) {
    // libswresample drops an input that is shorter than its filter.
    constexpr int kPaddingSamples = 1024;
    swr_inject_silence(resampler_.get(), kPaddingSamples);
    max_output_count = av_rescale_rnd(input_count_, kSampleRate, format_.sample_rate, AV_ROUND_UP);
  }
  Status status = convert_samples(nullptr, 0, max_output_count);
  resampler_.reset();
  return status;
}

Status MonoWriter::open_resampler(const InputFormat& format) {
  if (format.sample_rate < kMinSampleRate || format.sample_rate > kMaxSampleRate) {
    return make_file_error(fmt::format("its sample rate of {} Hz is not in [{}, {}]",
                                       format.sample_rate, kMinSampleRate, kMaxSampleRate));
  }
  format_ = format;
  input_count_ = 0;
  has_resampler_output_ = false;
  int code = create_converter(format_converter_, format.channel_count,
                              static_cast<AVSampleFormat>(format.sample_format), format.sample_rate,
                              format.sample_rate);
  if (code >= 0) {
    channel_mixer_.emplace(format.channel_count, format.sample_rate);
    code = create_converter(resampler_, 1, AV_SAMPLE_FMT_FLTP, format.sample_rate, kSampleRate);
  }
  if (code >= 0) return {};
  return make_libav_error(fmt::format("its {} channels cannot be mixed down; the limit is {}",
                                      format.channel_count, kMaxChannelCount),
                          code);
}

Status MonoWriter::convert_samples(const uint8_t** planes, int sample_count,
                                   int64_t max_output_count) {
  converted_.resize(std::max<int64_t>(
      std::min<int64_t>(swr_get_out_samples(resampler_.get(), sample_count), max_output_count), 1));
  auto* output = reinterpret_cast<uint8_t*>(converted_.data());
  const int count = swr_convert(resampler_.get(), &output, static_cast<int>(converted_.size()),
                                planes, sample_count);
  if (count < 0) return make_libav_error("it cannot be resampled", count);
  has_resampler_output_ |= count > 0;
  const int64_t skip_count = std::min<int64_t>(count, remaining_skip_count_);
  remaining_skip_count_ -= skip_count;
  return write_samples(std::span(converted_).first(count).subspan(skip_count));
}

Status MonoWriter::write_samples(std::span<const float> samples) {
  if (!std::ranges::all_of(samples, [](float sample) { return std::isfinite(sample); })) {
    return make_file_error("a sample is not a finite number");
  }
  written_count_ += std::ssize(samples);
  if (std::fwrite(samples.data(), sizeof(float), samples.size(), stdout) == samples.size())
    return {};
  return make_file_error("its samples cannot be written");
}

}  // namespace cuckoo::decoder
