#pragma once

#include <span>

#include "audio/celt/frame_header.h"
#include "audio/celt/time_frequency.h"

namespace cuckoo::celt {

struct ParseJob {
  /// Must not have the silence flag.
  const OpenedFrame* frame;
  /// Receives each band at its coded resolution.
  Spectrum* spectrum;
  PerBand<float>* energies;
  /// Results.
  BlockLayout layout;
  PerBand<float> band_norms;
  int coded_band_count;
  uint32_t final_range;
};

inline constexpr size_t kMaxParseJobCount = 256;

/// Parses everything after the coarse energies. noise_seed drives the filling of bins without
/// pulses.
void parse_frames(std::span<ParseJob> jobs, uint32_t& noise_seed);

}  // namespace cuckoo::celt
