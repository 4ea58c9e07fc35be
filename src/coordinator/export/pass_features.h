#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace cuckoo::exporting {

/// What find_sung_frames() measures in each frame of one pass. An index outside the pass has
/// silence.
class PassFeatures {
 public:
  /// Powers from 75 to 1,650 Hz, in steps of 25 Hz.
  using Spectrum = std::array<float, 64>;
  /// A frame's features depend on this many frames before it.
  static constexpr int kHistoryFrames = 5;

  /// `packets` has an Opus packet or an empty string per position.
  explicit PassFeatures(std::span<const std::string> packets);

  /// The frame's mean square.
  [[nodiscard]] float get_power(int index) const;
  [[nodiscard]] float find_max_power(int index, int radius) const;
  [[nodiscard]] bool has_pitch(int index) const;
  /// Of the 80 ms that end with the frame.
  const Spectrum& get_spectrum(int index);

 private:
  std::vector<float> samples_;
  std::vector<float> powers_;
  std::vector<std::optional<Spectrum>> spectra_;
};

}  // namespace cuckoo::exporting
