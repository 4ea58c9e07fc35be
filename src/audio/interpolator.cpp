#include "audio/interpolator.h"

#include <cmath>
#include <numbers>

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
  const float* taps = sample + 1 - kRadius;
  // Two dot products in one loop, so that their additions overlap.
  std::array<float, 4> lower_sums{};
  std::array<float, 4> upper_sums{};
#pragma GCC unroll 8
  for (size_t tap = 0; tap < kTapCount; tap += lower_sums.size()) {
    for (size_t lane = 0; lane < lower_sums.size(); ++lane) {
      lower_sums[lane] += taps[tap + lane] * kernels_[phase][tap + lane];
      upper_sums[lane] += taps[tap + lane] * kernels_[phase + 1][tap + lane];
    }
  }
  const float lower = (lower_sums[0] + lower_sums[2]) + (lower_sums[1] + lower_sums[3]);
  const float upper = (upper_sums[0] + upper_sums[2]) + (upper_sums[1] + upper_sums[3]);
  return lower + (upper - lower) * static_cast<float>(fraction * kPhaseCount - phase);
}

}  // namespace cuckoo::audio
