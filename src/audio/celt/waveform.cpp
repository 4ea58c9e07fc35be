#include "audio/celt/waveform.h"

#include <algorithm>
#include <cmath>

#include "audio/celt/mdct.h"
#include "audio/celt/pitch_search.h"
#include "audio/celt/post_filter.h"
#include "audio/celt/vector_math.h"

namespace cuckoo::celt {
namespace {

// The range of the amplitude ratio across one concealed frame. A less periodic voice has a lower
// maximum.
constexpr float kMaxConcealmentDecay = 0.8F;
constexpr float kMinConcealmentDecay = 0.4F;

/// Sets each of `samples` to `gain` times the sample one period before it.
void repeat_period(std::span<float> samples, size_t period, float gain) {
  for (size_t first = 0; first < samples.size(); first += period) {
    scale_samples({&samples[first] - period, std::min(period, samples.size() - first)}, gain,
                  &samples[first]);
  }
}

/// Crossfades the last quarter period before `end` into the samples one period earlier, so that
/// repeating the period leaves no discontinuity.
void smooth_period_end(float* end, int period, float gain) {
  const int length = period / 4;
  const float slope = 1 / static_cast<float>(length);
  float* samples = end - length;
  for (int i = 0; i < length; ++i) {
    samples[i] += slope * static_cast<float>(i + 1) * (gain * samples[i - period] - samples[i]);
  }
}

}  // namespace

/// The history, followed by room for the next frame and the rest of its last overlap.
class Waveform::Workspace {
 public:
  /// At least used_sample_count samples before the window are valid.
  Workspace(const Waveform& waveform, int used_sample_count) {
    constexpr int kBoundary = kHistorySamples - kFrameSamples;
    const int first_used = kHistorySamples - kHalfOverlapSamples - used_sample_count;
    const bool uses_boundary = first_used < kBoundary + kHalfOverlapSamples;
    const int first =
        uses_boundary ? 0 : std::min<int>(first_used / kMaxLanes * kMaxLanes, kFrameSamples);
    scale_samples(std::span(waveform.history_).subspan(first), 1, &samples_[first]);
    if (uses_boundary) unfold_boundary(&samples_[kBoundary]);
    std::ranges::copy(waveform.overlap_, get_window());
  }

  float* get_frame_start() { return &samples_[kHistorySamples]; }
  float* get_frame_end() { return get_frame_start() + kFrameSamples; }
  float* get_window() { return get_frame_start() - kHalfOverlapSamples; }

  /// Folds, saves and transforms the window.
  void finish_frame(Waveform& waveform, Spectrum& spectrum) {
    fold_boundary(get_frame_start());
    fold_boundary(get_frame_end());
    scale_samples({&samples_[kFrameSamples], kHistorySamples}, 1, waveform.history_.data());
    transform_to_spectrum(get_frame_start(), spectrum);
  }

 private:
  alignas(64) std::array<float, kHistorySamples + kFrameSamples + kHalfOverlapSamples +
                                    kWindowPaddingSamples> samples_;
};

void Waveform::append_frame(const Spectrum& spectrum) {
  float* frame_start = std::copy(history_.begin() + kFrameSamples, history_.end(), history_.data());
  std::ranges::copy(overlap_, frame_start - kHalfOverlapSamples);
  transform_to_samples(spectrum, frame_start);
  std::ranges::copy(get_frame().last<kHalfOverlapSamples>(), overlap_.begin());
  post_filter_ = {};
  concealment_period_samples_ = 0;
}

void Waveform::filter_frame(const PostFilter& filter, Spectrum& spectrum) {
  Workspace workspace(*this, std::max(filter.period_samples, post_filter_.period_samples) + 2 +
                                 kWindowPaddingSamples);
  transform_to_samples(spectrum, workspace.get_frame_start());
  unfold_boundary(workspace.get_frame_start());
  float* frame_end = workspace.get_frame_end();
  std::copy_backward(frame_end - kHalfOverlapSamples, frame_end, overlap_.end());
  // The next frame's half of the overlap is unknown. Folding cancels it, except for what a period
  // shorter than the overlap feeds back, so such a period predicts it.
  if (filter.is_enabled() && filter.period_samples - 2 < kOverlapSamples) {
    float* overlap = frame_end - kHalfOverlapSamples;
    repeat_period(std::span(overlap, kOverlapSamples), filter.period_samples, 1);
    fold_boundary(frame_end);
    std::ranges::copy(overlap_, overlap);
  } else {
    std::fill_n(frame_end, kHalfOverlapSamples, 0);
  }
  unfold_boundary(frame_end);

  std::fill_n(frame_end + kHalfOverlapSamples, kWindowPaddingSamples, 0);
  apply_post_filter(post_filter_, filter, workspace.get_window());
  workspace.finish_frame(*this, spectrum);
  post_filter_ = filter;
  concealment_period_samples_ = 0;
}

float Waveform::conceal_frame(bool fade_out, Spectrum& spectrum) {
  Workspace workspace(*this, kHistorySamples - kHalfOverlapSamples);
  float* window = workspace.get_window();
  Pitch pitch{concealment_period_samples_, 1};
  if (pitch.period_samples == 0) {
    pitch = find_pitch(
        std::span<const float, kPitchSearchSamples>(window - kPitchSearchSamples, window));
    concealment_periodicity_ = pitch.periodicity;
  }
  const int period = concealment_period_samples_ = pitch.period_samples;
  const float period_frames = static_cast<float>(period) / kFrameSamples;
  const float max_decay =
      kMaxConcealmentDecay - std::clamp((1 - concealment_periodicity_) / 2, 0.0F, 0.1F);
  const float gain =
      std::clamp(pitch.amplitude_ratio, std::pow(kMinConcealmentDecay, period_frames),
                 std::pow(max_decay, period_frames));
  smooth_period_end(window, period, gain);
  repeat_period(std::span(window, kWindowSamples), period, gain);
  if (fade_out) {
    for (int i = 0; i < kWindowSamples; ++i)
      window[i] *= 1 - static_cast<float>(i) / kWindowSamples;
  }

  // The next frame overlaps with the signal before the post-filter, so undo the filter there.
  std::array<float, kOverlapSamples> overlap;
  undo_post_filter(post_filter_, window + kFrameSamples, overlap);
  fold_boundary(&overlap[kHalfOverlapSamples]);
  std::copy_n(overlap.begin(), kHalfOverlapSamples, overlap_.begin());
  workspace.finish_frame(*this, spectrum);
  return concealment_periodicity_;
}

}  // namespace cuckoo::celt
