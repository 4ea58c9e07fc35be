#pragma once

#include <ebur128.h>

#include <cmath>
#include <memory>
#include <span>
#include <vector>

#include "audio/celt/mode.h"

// Loudness as in ITU-R BS.1770 and EBU R 128. A power is a K-weighted mean square, summed over the
// channels.

namespace cuckoo::renditions {

/// Powers are measured for each hop of 100 ms, and gated in blocks of four hops.
inline constexpr int kHopFrames = 5;
inline constexpr int kHopSamples = kHopFrames * kFrameSamples;
inline constexpr int kBlockHops = 4;
/// A quieter block does not count in the integrated loudness.
inline constexpr double kAbsoluteGateLufs = -70;

inline double to_lufs(double power) { return 10 * std::log10(power) - 0.691; }
inline double to_power(double lufs) { return std::pow(10, (lufs + 0.691) / 10); }
inline float to_gain(double gain_db) { return static_cast<float>(std::pow(10, gain_db / 20)); }

/// Measures stereo with libebur128.
class LoudnessMeter {
 public:
  LoudnessMeter();
  void add_samples(std::span<const float> interleaved);
  /// Of the last `hop_count` hops, at most kBlockHops.
  [[nodiscard]] double get_power(int hop_count) const;

 private:
  struct Deleter {
    void operator()(ebur128_state* state) const { ebur128_destroy(&state); }
  };
  std::unique_ptr<ebur128_state, Deleter> state_;
};

/// The weights that turn the squared bins of a frame into its power.
const celt::Spectrum& get_power_weights();

/// Returns the mean of the powers above `gate`, or 0 if there are none.
double compute_gated_mean(std::span<const double> powers, double gate);
/// Returns the power up to which a block does not count in the integrated loudness.
double compute_gate(std::span<const double> block_powers);

}  // namespace cuckoo::renditions
