#include "harness/markers/voice.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/random.h"
#include "harness/markers/marker.h"

namespace cuckoo::markers {
namespace {

constexpr double kTwoPi = 2 * std::numbers::pi;
/// Harmonics end below the lowest marker band.
constexpr double kHighestHarmonicHz = 1500;
constexpr double kVibratoDepth = 0.015;
constexpr float kAttackSamples = 0.012 * kSampleRate;
constexpr float kReleaseSamples = 0.05 * kSampleRate;
constexpr float kNoteRms = 0.08F;
constexpr float kBreathNoisePeak = 0.003F;
constexpr float kMicrophoneNoisePeak = 0.001F;

// Keep the random streams of one voice apart from each other and from its markers.
constexpr uint64_t kActivityStream = 1ULL << 32;
constexpr uint64_t kNoteStream = 2ULL << 32;
constexpr uint64_t kNoiseStream = 3ULL << 32;
constexpr uint64_t kTimbreStream = 4ULL << 32;

double compute_formant_gain(double frequency_hz, double formant_hz) {
  const double distance = (frequency_hz - formant_hz) / 150;
  return 1 / (1 + distance * distance);
}

}  // namespace

Voice::Voice(uint64_t seed, size_t seat_index, double activity)
    : seed_(seed), seat_index_(seat_index), activity_(activity) {
  SeededRandom random(derive_seed(seed, kTimbreStream));
  frames_per_note_ = 14 + random.draw_index(14);
  lowest_pitch_hz_ = 110 * std::exp2(1.2 * random.draw_fraction());
  vibrato_hz_ = 5 + 1.5 * random.draw_fraction();
}

bool Voice::is_voiced(uint32_t frame_index) const {
  SeededRandom random(derive_seed(seed_, kActivityStream + frame_index / frames_per_note_));
  return random.draw_fraction() < activity_;
}

void Voice::render_samples(int64_t position, std::span<float> samples) {
  for (; position < 0 && !samples.empty(); ++position, samples = samples.subspan(1)) samples[0] = 0;
  while (!samples.empty()) {
    const int64_t frame_index = position / kFrameSamples;
    CachedFrame& frame = cache_[frame_index % 2];
    if (frame.frame_index != frame_index) {
      frame.frame_index = frame_index;
      render_frame(static_cast<uint32_t>(frame_index), frame.samples);
    }
    const size_t offset = position % kFrameSamples;
    const size_t count = std::min(samples.size(), kFrameSamples - offset);
    std::copy_n(frame.samples.begin() + offset, count, samples.begin());
    position += static_cast<int64_t>(count);
    samples = samples.subspan(count);
  }
}

void Voice::render_frame(uint32_t frame_index, std::span<float, kFrameSamples> samples) const {
  const bool is_sung = is_voiced(frame_index);
  const float noise_scale = (is_sung ? kBreathNoisePeak : kMicrophoneNoisePeak) * 0x1p-31F;
  SeededRandom noise(derive_seed(seed_, kNoiseStream + frame_index));
  for (float& sample : samples) sample = noise_scale * static_cast<float>(int32_t(noise()));
  if (!is_sung) return;
  add_note(frame_index, samples);
  add_marker({seed_, frame_index}, seat_index_, samples);
}

void Voice::add_note(uint32_t frame_index, std::span<float, kFrameSamples> samples) const {
  SeededRandom random(derive_seed(seed_, kNoteStream + frame_index / frames_per_note_));
  const double pitch_hz =
      lowest_pitch_hz_ * std::exp2(static_cast<double>(random.draw_index(13)) / 12);
  const double first_formant_hz = 350 + 450 * random.draw_fraction();
  const double second_formant_hz = 850 + 350 * random.draw_fraction();
  const int first_sample = static_cast<int>(frame_index % frames_per_note_) * kFrameSamples;

  // Harmonics follow from sin(nx) = 2 cos(x) sin((n-1)x) - sin((n-2)x).
  using Frame = std::array<float, kFrameSamples>;
  Frame twice_cosine;
  Frame harmonic;
  for (int i = 0; i < kFrameSamples; ++i) {
    const double time_s = static_cast<double>(first_sample + i) / kSampleRate;
    const double vibrato_s = kVibratoDepth / (kTwoPi * vibrato_hz_) *
                             std::sin(static_cast<float>(kTwoPi * vibrato_hz_ * time_s));
    const double cycles = pitch_hz * (time_s + vibrato_s);
    const auto phase = static_cast<float>(kTwoPi * (cycles - static_cast<int>(cycles)));
    twice_cosine[i] = 2 * std::cos(phase);
    harmonic[i] = std::sin(phase);
  }
  Frame previous_harmonic{};
  Frame sum{};
  float power = 0;
  for (int number = 1; number * pitch_hz < kHighestHarmonicHz; ++number) {
    const double frequency_hz = number * pitch_hz;
    const auto amplitude =
        static_cast<float>((0.4 + 2 * compute_formant_gain(frequency_hz, first_formant_hz) +
                            compute_formant_gain(frequency_hz, second_formant_hz)) /
                           number);
    power += amplitude * amplitude / 2;
    for (int i = 0; i < kFrameSamples; ++i) {
      sum[i] += amplitude * harmonic[i];
      const float next = twice_cosine[i] * harmonic[i] - previous_harmonic[i];
      previous_harmonic[i] = harmonic[i];
      harmonic[i] = next;
    }
  }

  const float gain = kNoteRms / std::sqrt(power);
  const auto note_samples = static_cast<float>(frames_per_note_ * kFrameSamples);
  for (int i = 0; i < kFrameSamples; ++i) {
    const auto elapsed = static_cast<float>(first_sample + i);
    const float envelope =
        std::min({1.0F, elapsed / kAttackSamples, (note_samples - elapsed) / kReleaseSamples});
    samples[i] += gain * envelope * sum[i];
  }
}

}  // namespace cuckoo::markers
