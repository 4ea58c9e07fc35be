#pragma once

#include <vector>

#include "celt/frame_header.h"
#include "celt/pvq_decoder.h"
#include "celt/time_frequency.h"

namespace cuckoo::celt {

/// Decodes batches of frames to long-block spectra. It parses symbols frame by frame, and expands
/// codewords in vectors that span the batch.
///
/// Bins that the frame codes with pulses equal those of a standard decoder. Bins without pulses
/// get noise of the coded energy, not the standard's spectral folding and anti-collapse, which
/// are no closer to the original signal.
class FrameDecoder {
 public:
  struct ParseResult {
    /// What the next frame of the stream is predicted from.
    PerBand<float> energies;
    /// Equals libopus's OPUS_GET_FINAL_RANGE.
    uint32_t final_range;
  };

  explicit FrameDecoder(size_t max_batch_size);

  /// Parses the rest of `frame`. `spectrum` is complete after finish_batch().
  ParseResult add_frame(const OpenedFrame& frame, Spectrum& spectrum);
  void finish_batch();

 private:
  class ShapeReader;

  struct PendingFrame {
    Spectrum* spectrum;
    PerBand<float> energies;
    BlockLayout layout;
  };

  void fill_noise(float* bins, int bin_count, float norm);

  const Tables& tables_;
  std::array<CodewordGroup, kDimensionCount> groups_{};
  std::vector<PendingFrame> pending_frames_;
  uint32_t noise_seed_ = 0;
};

}  // namespace cuckoo::celt
