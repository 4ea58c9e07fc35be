#pragma once

#include <span>

namespace cuckoo::audio {

/// The largest sample magnitude given to an encoder. The rest is headroom for coding noise.
inline constexpr float kPeakCeiling = 0.7F;
/// The factor by which a limiter's gain may rise per frame: 8.6 dB/s.
inline constexpr float kGainReleasePerFrame = 1.02F;

/// A peak limiter that looks ahead only within the frame, so it adds no delay.
class Limiter {
 public:
  Limiter() = default;
  explicit Limiter(float ceiling) : ceiling_(ceiling) {}

  /// Scales `samples` by a gain ramp such that none exceeds the ceiling.
  void limit_frame(std::span<float> samples);

 private:
  float ceiling_ = kPeakCeiling;
  float gain_ = 1;
};

}  // namespace cuckoo::audio
