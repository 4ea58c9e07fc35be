#include "mixing/spectral_limiter.h"

#include "audio/limiter.h"
#include "celt/mdct.h"
#include "celt/tables.h"
#include "celt/vector_math.h"

namespace cuckoo::mixing {
namespace {

/// Leaves out 0.7 ms at each end of the frame, where the adjacent frames contribute much. The
/// headroom above the ceiling covers those samples.
float measure_peak(const celt::Spectrum& spectrum) {
  constexpr int kMargin = celt::kDeemphasisWarmupSamples;
  alignas(64) std::array<float, kFrameSamples> samples;
  celt::transform_to_samples(spectrum, samples.data());
  celt::apply_deemphasis(samples);
  return celt::find_peak(std::span(samples).subspan(kMargin, kFrameSamples - 2 * kMargin));
}

}  // namespace

void SpectralLimiter::limit_frame(float ceiling, celt::Spectrum& spectrum) {
  gain_ = std::min(gain_ * audio::kGainReleasePerFrame, 1.0F);
  // No sample exceeds the sum of all amplitudes, so quiet frames need no transform.
  const float bound = celt::sum_weighted_magnitudes(spectrum, celt::get_tables().deemphasis_gains);
  if (gain_ * bound > ceiling) {
    const float peak = measure_peak(spectrum);
    if (gain_ * peak > ceiling) gain_ = ceiling / peak;
  }
  if (is_attenuating()) celt::scale_samples(spectrum.bins, gain_, spectrum.bins.data());
}

}  // namespace cuckoo::mixing
