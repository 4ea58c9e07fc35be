#pragma once

#include <array>
#include <complex>
#include <cstdint>
#include <span>

#include "base/frame.h"

// A marker is one OFDM symbol per frame, in a band of its own for each seat. The phases of its
// carriers are a pseudorandom function of the voice's seed and the frame's song position.
// See journal/markers.md.

namespace cuckoo::markers {

/// Returns the same pseudorandom bits for the same arguments.
uint64_t derive_seed(uint64_t seed, uint64_t index);

/// A band level that the coding noise of seven other voices stays below.
inline constexpr double kAudibleLevel = 0.5;

struct MarkerId {
  uint64_t voice_seed = 0;
  uint32_t frame_index = 0;
};

void add_marker(MarkerId id, size_t seat_index, std::span<float, kFrameSamples> samples);

struct MarkerMatch {
  /// How much later than expected the marker lies.
  double offset_samples = 0;
  /// -log10 of the probability that noise matches this well at one given offset.
  double confidence = 0;
};

/// The carriers of one seat's band in one frame of audio.
class BandSpectrum {
 public:
  static constexpr size_t kMaxCarriers = 52;

  BandSpectrum(std::span<const float, kFrameSamples> samples, size_t seat_index);

  /// Returns the band's amplitude relative to that of an unattenuated marker.
  [[nodiscard]] double get_level() const;
  /// Returns the best match of marker `id` within `max_offset_samples` (at most 120) of its
  /// position.
  [[nodiscard]] MarkerMatch match_marker(MarkerId id, int max_offset_samples) const;

 private:
  size_t carrier_count_;
  double energy_ = 0;
  std::array<std::complex<float>, kMaxCarriers> carriers_;
};

}  // namespace cuckoo::markers
