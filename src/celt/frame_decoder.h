#pragma once

#include <vector>

#include "celt/frame_header.h"
#include "celt/shape_decoder.h"
#include "celt/time_frequency.h"

namespace cuckoo::celt {

/// Decodes batches of frames to long-block spectra.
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
  struct PendingFrame {
    Spectrum* spectrum;
    PerBand<float> energies;
    BlockLayout layout;
  };

  ShapeDecoder shape_decoder_;
  std::vector<PendingFrame> pending_frames_;
};

}  // namespace cuckoo::celt
