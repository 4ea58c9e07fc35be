#include "harness/markers/detector.h"

namespace cuckoo::markers {
namespace {

constexpr int kNearSamples = 36;
constexpr int kWindowStepSamples = 120;
// Noise reaches confidence c in about 10^-c of the independent offsets tried: a few near the
// expected position, and a few hundred in the whole search.
constexpr double kClearConfidence = 6;
constexpr double kWeakConfidence = 2.5;

}  // namespace

std::optional<double> locate_marker(std::span<const float> audio, int64_t expected_index,
                                    size_t seat_index, MarkerId id) {
  const auto match_window = [&](int shift, int max_offset) -> MarkerMatch {
    const int64_t start = expected_index + shift;
    if (start < 0 || start + kFrameSamples > std::ssize(audio)) return {};
    const BandSpectrum spectrum(audio.subspan(start).first<kFrameSamples>(), seat_index);
    MarkerMatch match = spectrum.match_marker(id, max_offset);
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
      best.confidence < near.confidence + kClearConfidence - kWeakConfidence) {
    return near.offset_samples;
  }
  return best.confidence >= kClearConfidence ? std::optional(best.offset_samples) : std::nullopt;
}

}  // namespace cuckoo::markers
