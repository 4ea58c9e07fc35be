#include "client/loopback_calibration.h"

#include <fmt/core.h>

#include <numbers>

namespace cuckoo::client {
namespace {

constexpr size_t kChirpCount = 3;
constexpr Duration kChirpDuration = 50ms;
constexpr Duration kChirpPeriod = 2 * kMaxDeviceLatency + 2 * kChirpDuration;
constexpr Duration kMaxLatencySpread = 1ms;

/// A linear sweep over the band that phone speakers and microphones reproduce.
std::vector<float> synthesize_chirp(int sample_rate_hz) {
  constexpr double kStartHz = 500;
  constexpr double kEndHz = 6000;
  constexpr double kFadeSeconds = 0.005;
  constexpr double kSeconds = to_seconds(kChirpDuration);
  std::vector<float> chirp(std::lround(kSeconds * sample_rate_hz));
  for (size_t i = 0; i < chirp.size(); ++i) {
    const double time = static_cast<double>(i) / sample_rate_hz;
    const double cycles = time * (kStartHz + (kEndHz - kStartHz) * time / (2 * kSeconds));
    chirp[i] = 0.5F * audio::get_fade_gain(std::min(time, kSeconds - time) / kFadeSeconds) *
               static_cast<float>(std::sin(2 * std::numbers::pi * cycles));
  }
  return chirp;
}

}  // namespace

LoopbackCalibration::LoopbackCalibration(int sample_rate_hz, int output_channel_count)
    : sample_rate_hz_(sample_rate_hz),
      channel_count_(output_channel_count),
      chirp_(synthesize_chirp(sample_rate_hz)),
      period_samples_(std::lround(to_seconds(kChirpPeriod) * sample_rate_hz)),
      recording_(kChirpCount * period_samples_) {}

bool LoopbackCalibration::process_block(std::span<const float> input, float* output) {
  const size_t start_index = recorded_count_;
  const size_t sample_count = std::min(input.size(), recording_.size() - start_index);
  std::ranges::transform(input.first(sample_count),
                         std::span(recording_).subspan(start_index).begin(),
                         audio::sanitize_sample);
  for (size_t i = 0; i < input.size(); ++i) {
    const size_t offset = (start_index + i) % period_samples_;
    const bool is_in_chirp = i < sample_count && offset < chirp_.size();
    std::fill_n(output + i * channel_count_, channel_count_, is_in_chirp ? chirp_[offset] : 0.0F);
  }
  recorded_count_ = start_index + sample_count;
  return start_index + sample_count == recording_.size();
}

Result<Duration> LoopbackCalibration::measure_latency() const {
  if (recorded_count_ < recording_.size())
    return Error{ErrorCode::kUnavailable, "the calibration's recording is not complete"};
  std::array<Duration, kChirpCount> latencies{};
  for (size_t i = 0; i < kChirpCount; ++i) {
    const auto index =
        find_chirp(std::span(recording_).subspan(i * period_samples_, period_samples_));
    if (index) latencies[i] = from_seconds(static_cast<double>(*index) / sample_rate_hz_);
    if (!index || latencies[i] > 2 * kMaxDeviceLatency) {
      return Error{
          ErrorCode::kNotFound,
          fmt::format("chirp {} of {} is not in the input within 1000 ms: raise the output "
                      "volume and disable echo cancellation",
                      i + 1, kChirpCount)};
    }
  }
  std::ranges::sort(latencies);
  if (latencies.back() - latencies.front() > kMaxLatencySpread) {
    return Error{
        ErrorCode::kConflict,
        fmt::format("the device's latency varies from {:.1f} to {:.1f} ms",
                    to_milliseconds(latencies.front()), to_milliseconds(latencies.back()))};
  }
  return latencies[kChirpCount / 2];
}

std::optional<size_t> LoopbackCalibration::find_chirp(std::span<const float> samples) const {
  // The peak of one second of Gaussian noise is about 4.5 times its RMS.
  constexpr float kMinPeakToRms = 8;
  // Magnitudes, because a speaker or microphone may invert the polarity.
  std::vector<float> scores(samples.size() - chirp_.size());
  for (size_t i = 0; i < scores.size(); ++i)
    scores[i] = std::abs(audio::compute_dot_product(chirp_, samples.subspan(i)));
  const float peak = std::ranges::max(scores);
  const float rms =
      std::sqrt(audio::compute_dot_product(scores, scores) / static_cast<float>(scores.size()));
  if (peak <= kMinPeakToRms * rms) return std::nullopt;
  // The direct path is the first strong peak; a reflection can be stronger.
  const auto onset = std::ranges::find_if(scores, [&](float score) { return score > peak / 2; });
  const auto lobe_samples = std::min<ptrdiff_t>(sample_rate_hz_ / 2000, scores.end() - onset);
  return std::max_element(onset, onset + lobe_samples) - scores.begin();
}

}  // namespace cuckoo::client
