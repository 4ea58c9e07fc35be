#include "audio/time_stretcher.h"

#include <cmath>

#include "audio/signal.h"

namespace cuckoo::audio {
namespace {

constexpr int kCrossfadeSamples = kFrameSamples - TimeStretcher::kMaxChangeSamples;
constexpr int kMinPeriodSamples = TimeStretcher::kMaxChangeSamples / 2;
/// One period at 1 kHz.
constexpr int kMinChangeSamples = 48;
/// Mean square of silence: -54 dBFS.
constexpr float kSilencePower = 4e-6F;
/// Correlation given up to get one sample closer to the request.
constexpr float kDistancePenalty = 0.4F / TimeStretcher::kMaxChangeSamples;

/// 1 for equal signals, and less if they differ in shape or in level.
float compute_similarity(std::span<const float> first, std::span<const float> second) {
  const float energy = compute_dot_product(first, first) + compute_dot_product(second, second);
  return 2 * compute_dot_product(first, second) / (energy + 1e-12F);
}

}  // namespace

std::span<const float> TimeStretcher::stretch_frame(std::span<const float, kFrameSamples> frame,
                                                    int requested_change) {
  append_frame(frame);
  return apply_change(requested_change == 0 ? 0 : choose_change(requested_change));
}

std::span<const float> TimeStretcher::splice_frame(std::span<const float, kFrameSamples> frame,
                                                   int change) {
  append_frame(frame);
  return apply_change(change);
}

void TimeStretcher::append_frame(std::span<const float, kFrameSamples> frame) {
  std::copy(input_.end() - kMaxChangeSamples, input_.end(), input_.begin());
  std::ranges::copy(frame, input_.begin() + kMaxChangeSamples);
}

std::span<const float> TimeStretcher::apply_change(int change) {
  const auto frame = std::span<const float>(input_).last(kFrameSamples);
  const auto shifted = std::span<const float>(input_).last(kFrameSamples + change);
  if (change == 0) return shifted;

  std::ranges::copy(shifted, output_.begin());
  for (int i = 0; i < kCrossfadeSamples; ++i) {
    const float gain = get_fade_gain(static_cast<double>(i) / kCrossfadeSamples);
    output_[i] = frame[i] + (shifted[i] - frame[i]) * gain;
  }
  return std::span(output_).first(shifted.size());
}

std::span<const float> TimeStretcher::repeat_period() {
  const auto get_tail = [&](int shift) { return get_window(shift - kMaxChangeSamples); };
  int period = 0;
  float best_similarity = -2;
  for (int shift = kMinPeriodSamples; shift <= kMaxChangeSamples; ++shift) {
    const float similarity = compute_similarity(get_tail(0), get_tail(shift));
    if (similarity <= best_similarity) continue;
    best_similarity = similarity;
    period = shift;
  }
  return repeat_samples(period);
}

std::span<const float> TimeStretcher::repeat_samples(int period) {
  std::ranges::copy(std::span(input_).last(period), output_.begin());

  // Nothing unplayed is left to cross-fade with. Instead the mismatch before the splice is
  // reflected about its last point and faded out, which keeps value and slope continuous.
  const auto get_mismatch = [&](int age) {
    return input_.rbegin()[age] - input_.rbegin()[age + period];
  };
  for (int i = 0; i < kMinPeriodSamples; ++i) {
    const float gain = get_fade_gain(1 - static_cast<double>(i) / kMinPeriodSamples);
    output_[i] += gain * (2 * get_mismatch(0) - get_mismatch(i + 1));
  }
  return std::span(output_).first(period);
}

std::span<const float> TimeStretcher::get_window(int change) const {
  return std::span(input_).subspan(kMaxChangeSamples - change, kCrossfadeSamples);
}

int TimeStretcher::choose_change(int requested_change) const {
  const int target = std::clamp(requested_change, -kMaxChangeSamples, kMaxChangeSamples);
  if (compute_dot_product(input_, input_) < kSilencePower * input_.size()) return target;

  // Each range spans an octave where it can, so that it holds a multiple of any pitch period.
  const int lowest =
      target > 0 ? std::clamp(target, kMinChangeSamples, kMaxChangeSamples / 2) : target;
  const int highest = target > 0 ? kMaxChangeSamples : -kMinChangeSamples;
  const float min_similarity =
      target > 0 ? -1 : 1 + static_cast<float>(requested_change) / kMaxChangeSamples;
  int best_change = target > 0 || min_similarity < 0 ? target : 0;
  float best_score = -2;
  // Only peaks are pitch periods. A shift beside a peak would bend the pitch.
  std::array<float, 3> similarities{1, 1, 1};
  for (int change = lowest; change <= highest; ++change) {
    similarities = {similarities[1], similarities[2],
                    compute_similarity(get_window(0), get_window(change))};
    const auto [before, peak, after] = similarities;
    if (peak <= before || peak < after || peak < min_similarity) continue;
    const float score = peak - kDistancePenalty * static_cast<float>(std::abs(change - target));
    if (score <= best_score) continue;
    best_score = score;
    best_change = change - 1;
  }
  return best_change;
}

}  // namespace cuckoo::audio
