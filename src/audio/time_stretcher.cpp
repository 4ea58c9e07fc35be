#include "audio/time_stretcher.h"

#include <cmath>

#include "audio/signal.h"

namespace cuckoo::audio {
namespace {

constexpr int kCrossfadeSamples = kFrameSamples - TimeStretcher::kMaxChangeSamples;
/// A smaller shift correlates well only because the signal is smooth, and would bend the pitch.
constexpr int kMinChangeSamples = 48;
/// Mean square of silence: -54 dBFS.
constexpr float kSilencePower = 4e-6F;
constexpr float kMinShorteningCorrelation = 0.95F;
/// Correlation given up to get one sample closer to the request.
constexpr float kDistancePenalty = 0.1F / TimeStretcher::kMaxChangeSamples;

}  // namespace

std::span<const float> TimeStretcher::stretch_frame(std::span<const float, kFrameSamples> frame,
                                                    int requested_change) {
  std::copy(input_.end() - kMaxChangeSamples, input_.end(), input_.begin());
  std::ranges::copy(frame, input_.begin() + kMaxChangeSamples);
  const int change = requested_change == 0 ? 0 : choose_change(requested_change);
  const auto shifted = std::span<const float>(input_).last(kFrameSamples + change);
  if (change == 0) return shifted;

  std::ranges::copy(shifted, output_.begin());
  for (int i = 0; i < kCrossfadeSamples; ++i) {
    const float gain = get_fade_gain(static_cast<double>(i) / kCrossfadeSamples);
    output_[i] = frame[i] + (shifted[i] - frame[i]) * gain;
  }
  return std::span(output_).first(shifted.size());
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
  const auto current = get_window(0);
  const float current_energy = compute_dot_product(current, current);
  int best_change = 0;
  float best_score = -2;
  for (int change = lowest; change <= highest; ++change) {
    const auto candidate = get_window(change);
    const float energy = current_energy + compute_dot_product(candidate, candidate);
    const float correlation = 2 * compute_dot_product(current, candidate) / (energy + 1e-12F);
    const bool is_optional = target < 0 && target == requested_change;
    if (is_optional && correlation < kMinShorteningCorrelation) continue;
    const float score =
        correlation - kDistancePenalty * static_cast<float>(std::abs(change - target));
    if (score <= best_score) continue;
    best_score = score;
    best_change = change;
  }
  return best_change;
}

}  // namespace cuckoo::audio
