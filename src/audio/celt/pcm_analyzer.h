#pragma once

#include <span>

#include "audio/celt/mode.h"

namespace cuckoo::celt {

/// Converts a stream of samples to spectra. Like any CELT encoder, it delays by kOverlapSamples.
class PcmAnalyzer {
 public:
  void analyze_frame(std::span<const float, kFrameSamples> samples, Spectrum& spectrum);

 private:
  float last_sample_ = 0;
  std::array<float, kOverlapSamples> overlap_{};
};

}  // namespace cuckoo::celt
