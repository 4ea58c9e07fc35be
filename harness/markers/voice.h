#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/frame.h"

namespace cuckoo::markers {

/// A synthetic singer at 48 kHz: notes with onsets, vibrato and breath noise, and a position marker
/// in every voiced frame. Each sample is a pure function of the constructor's arguments and its
/// song position.
class Voice {
 public:
  /// `seed` must be unique to the room and the singer. `seat_index` selects the marker's band, so
  /// it must differ between voices in one mix. `activity` is the share of notes that are sung.
  Voice(uint64_t seed, size_t seat_index, double activity);

  /// Fills `samples` starting at song position `position`. Negative positions are silent.
  void render_samples(int64_t position, std::span<float> samples);

  /// An unvoiced frame holds only microphone noise.
  [[nodiscard]] bool is_voiced(uint32_t frame_index) const;

 private:
  struct CachedFrame {
    int64_t frame_index = -1;
    std::array<float, kFrameSamples> samples{};
  };

  void render_frame(uint32_t frame_index, std::span<float, kFrameSamples> samples) const;
  void add_note(uint32_t frame_index, std::span<float, kFrameSamples> samples) const;

  uint64_t seed_;
  size_t seat_index_;
  double activity_;
  uint32_t frames_per_note_;
  double lowest_pitch_hz_;
  double vibrato_hz_;
  /// Indexed by parity, so that a resampler can read across a frame boundary.
  std::array<CachedFrame, 2> cache_;
};

}  // namespace cuckoo::markers
