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

/// Keeps a device's output below full scale without adding delay. A block is shorter than a pitch
/// period, so a Limiter would flatten each peak. This one lowers its gain further than the block
/// needs and holds it, so a passage that stays loud passes undistorted.
class OutputLimiter {
 public:
  static constexpr float kCeiling = 0.98F;

  /// The channels are interleaved, and share one gain.
  void limit_block(std::span<float> samples, int channel_count = 1);

 private:
  float gain_ = 1;
  int remaining_hold_samples_ = 0;
};

}  // namespace cuckoo::audio
