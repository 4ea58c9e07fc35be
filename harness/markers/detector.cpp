#include "harness/markers/detector.h"

#include "audio/interpolator.h"

namespace cuckoo::markers {
namespace {

constexpr int kNearSamples = 36;
constexpr int kWindowStepSamples = 120;
// Noise reaches confidence c in about 10^-c of the independent offsets tried: a few near the
// expected position, and a few hundred in the whole search.
constexpr double kCertainConfidence = 12;
constexpr double kClearConfidence = 6;
constexpr double kWeakConfidence = 2.5;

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

std::optional<double> search_marker(std::span<const float> audio, int64_t expected_index,
                                    size_t seat_index, MarkerId id, double rate,
                                    double min_distant_confidence) {
  const auto match_window = [&](int shift, int max_offset) -> MarkerMatch {
    const auto spectrum = analyze_frame(audio, expected_index + shift, seat_index, rate);
    if (!spectrum) return {};
    MarkerMatch match = spectrum->match_marker(id, max_offset);
    match.offset_samples += shift;
    return match;
  };
  const MarkerMatch near = match_window(0, kNearSamples);
  if (near.confidence >= kClearConfidence && std::abs(near.offset_samples) < kNearSamples) {
    return near.offset_samples;
  }
  MarkerMatch best = near;
  for (int shift = -kSearchSamples; shift <= kSearchSamples; shift += kWindowStepSamples) {
    const MarkerMatch match = match_window(shift, kWindowStepSamples / 2);
    if (match.confidence > best.confidence) best = match;
  }
  // A weak match counts only at the expected position, where few offsets were tried.
  if (near.confidence >= kWeakConfidence &&
      (best.confidence < near.confidence + kClearConfidence - kWeakConfidence ||
       best.confidence < min_distant_confidence)) {
    return near.offset_samples;
  }
  if (best.confidence < min_distant_confidence) return std::nullopt;
  return best.offset_samples;
}

}  // namespace

std::optional<double> locate_marker(std::span<const float> audio, int64_t expected_index,
                                    size_t seat_index, MarkerId id, double rate) {
  return search_marker(audio, expected_index, seat_index, id, rate, kClearConfidence);
}

std::optional<double> locate_partial_marker(std::span<const float> audio, int64_t expected_index,
                                            size_t seat_index, MarkerId id, double rate) {
  return search_marker(audio, expected_index, seat_index, id, rate, kCertainConfidence);
}

}  // namespace cuckoo::markers
