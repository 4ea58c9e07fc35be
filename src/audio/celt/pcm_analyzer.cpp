#include "audio/celt/pcm_analyzer.h"

#include <algorithm>

#include "audio/celt/mdct.h"

namespace cuckoo::celt {

void PcmAnalyzer::analyze_frame(std::span<const float, kFrameSamples> samples, Spectrum& spectrum) {
  std::array<float, kOverlapSamples + kFrameSamples> window;
  float* emphasized = std::copy(overlap_.begin(), overlap_.end(), window.data());
  emphasized[0] = samples[0] - kPreemphasis * last_sample_;
  for (int i = 1; i < kFrameSamples; ++i)
    emphasized[i] = samples[i] - kPreemphasis * samples[i - 1];
  last_sample_ = samples.back();
  std::copy(window.end() - kOverlapSamples, window.end(), overlap_.begin());

  fold_boundary(&window[kHalfOverlapSamples]);
  fold_boundary(&window[kHalfOverlapSamples + kFrameSamples]);
  transform_to_spectrum(&window[kHalfOverlapSamples], spectrum);
}

}  // namespace cuckoo::celt
