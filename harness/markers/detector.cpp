#include "harness/markers/detector.h"

#include <numeric>

#include "audio/interpolator.h"
#include "harness/markers/voice.h"

namespace cuckoo::markers {
namespace {

constexpr int kNearSamples = 36;
constexpr int kWindowStepSamples = 120;
// Noise reaches confidence c in about 10^-c of the independent offsets tried: a few near the
// expected position, and a few hundred in the whole search.
constexpr double kClearConfidence = 6;
constexpr double kWeakConfidence = 2.5;
/// Where thousands of markers are absent, noise reaches kClearConfidence in some of the searches.
constexpr double kStrongConfidence = 9;
/// Noise reaches kStrongConfidence in about 2% of the runs that search for 40,000 absent markers.
constexpr double kCertainConfidence = 12;

/// Undoes the resampling of the frame at `audio[start]`. At 1,500 ppm, it shifts the highest
/// carriers by a third of their spacing. Returns nullopt unless `audio` holds the whole frame.
std::optional<BandSpectrum> analyze_frame(std::span<const float> audio, int64_t start,
                                          size_t seat_index, double rate) {
  using audio::Interpolator;
  const int margin = rate == 1 ? 0 : Interpolator::kRadius;
  const double end = static_cast<double>(start + margin) + kFrameSamples / rate;
  if (start < margin || end > static_cast<double>(audio.size())) return std::nullopt;
  if (rate == 1) return BandSpectrum(audio.subspan(start).first<kFrameSamples>(), seat_index);
  const Interpolator& interpolator = Interpolator::get_instance();
  std::array<float, kFrameSamples> samples;
  for (int i = 0; i < kFrameSamples; ++i) {
    const double position = i / rate;
    const auto index = static_cast<int>(position);
    samples[i] = interpolator.interpolate_sample(&audio[start + index], position - index);
  }
  return BandSpectrum(samples, seat_index);
}

/// Whether the sung harmonics of frame `id`, which survive any bitrate, correlate with `audio` over
/// twice as well at `expected_index` as at `matched_index`.
bool do_harmonics_refute_match(std::span<const float> audio, int64_t expected_index,
                               int64_t matched_index, size_t seat_index, MarkerId id) {
  if (std::min(expected_index, matched_index) < 0 ||
      std::max(expected_index, matched_index) + kFrameSamples > std::ssize(audio))
    return false;
  std::array<float, kFrameSamples> reference;
  Voice(id.voice_seed, seat_index, 1)
      .render_samples(int64_t{id.frame_index} * kFrameSamples, reference);
  const auto compute_correlation = [&](int64_t index) {
    return std::inner_product(reference.begin(), reference.end(), audio.begin() + index, 0.0);
  };
  return compute_correlation(expected_index) >
         2 * std::max(compute_correlation(matched_index), 0.0);
}

}  // namespace

bool may_be_noise(const MarkerMatch& match) {
  return std::abs(match.offset_samples) > kNearSamples &&
         match.confidence <
             (match.is_refuted_by_harmonics ? kCertainConfidence : kStrongConfidence);
}

std::optional<MarkerMatch> locate_marker(std::span<const float> audio, int64_t expected_index,
                                         size_t seat_index, MarkerId id, double rate) {
  const auto match_window = [&](int shift, int max_offset) -> MarkerMatch {
    const auto spectrum = analyze_frame(audio, expected_index + shift, seat_index, rate);
    if (!spectrum) return {};
    MarkerMatch match = spectrum->match_marker(id, max_offset);
    match.offset_samples += shift;
    return match;
  };
  const MarkerMatch near = match_window(0, kNearSamples);
  if (near.confidence >= kClearConfidence && std::abs(near.offset_samples) < kNearSamples) {
    return near;
  }
  MarkerMatch best = near;
  for (int shift = -kSearchSamples; shift <= kSearchSamples; shift += kWindowStepSamples) {
    const MarkerMatch match = match_window(shift, kWindowStepSamples / 2);
    if (match.confidence > best.confidence) best = match;
  }
  // A weak match counts only at the expected position, where few offsets were tried.
  if (near.confidence >= kWeakConfidence &&
      best.confidence < near.confidence + kClearConfidence - kWeakConfidence) {
    return near;
  }
  if (best.confidence < kClearConfidence) return std::nullopt;
  best.is_refuted_by_harmonics = do_harmonics_refute_match(
      audio, expected_index, expected_index + std::llround(best.offset_samples), seat_index, id);
  return best;
}

}  // namespace cuckoo::markers
