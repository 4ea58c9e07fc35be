#include "audio/interpolator.h"

#include <cmath>
#include <numbers>

#include "audio/signal.h"

namespace cuckoo::audio {
namespace {

/// The exponential of a semicircle, which is within a few dB of a Kaiser window.
double evaluate_window(double x) {
  constexpr double kBeta = 8;
  return std::abs(x) >= 1 ? 0 : std::exp(kBeta * (std::sqrt(1 - x * x) - 1));
}

}  // namespace

const Interpolator& Interpolator::get_instance() {
  static const Interpolator instance;
  return instance;
}

Interpolator::Interpolator() {
  for (size_t phase = 0; phase < kernels_.size(); ++phase) {
    for (int tap = 0; tap < kTapCount; ++tap) {
      const double distance = tap + 1 - kRadius - static_cast<double>(phase) / kPhaseCount;
      const double angle = std::numbers::pi * distance;
      const double sinc = distance == 0 ? 1 : std::sin(angle) / angle;
      kernels_[phase][tap] = static_cast<float>(sinc * evaluate_window(distance / kRadius));
    }
  }
}

float Interpolator::interpolate_sample(const float* sample, double fraction) const {
  const auto phase = static_cast<int>(fraction * kPhaseCount);
  const std::span taps(sample + 1 - kRadius, kTapCount);
  const float lower = compute_dot_product(taps, kernels_[phase]);
  const float upper = compute_dot_product(taps, kernels_[phase + 1]);
  return lower + (upper - lower) * static_cast<float>(fraction * kPhaseCount - phase);
}

}  // namespace cuckoo::audio
