#pragma once

#include <vector>

#include "audio/celt/frame_header.h"
#include "audio/celt/frame_parser.h"

namespace cuckoo::celt {

/// Decodes batches of frames to long-block spectra.
///
/// Bins that the frame codes with pulses equal those of a standard decoder. Bins without pulses
/// get noise of the coded energy, not the standard's spectral folding and anti-collapse, which
/// are no closer to the original signal.
class FrameDecoder {
 public:
  explicit FrameDecoder(size_t max_batch_size);

  /// Queues the rest of `frame`, which must stay valid until finish_batch(). That writes `spectrum`
  /// and `energies`, from which the stream's next frame is predicted. See kMaxBatchSpanBytes.
  void add_frame(const OpenedFrame& frame, Spectrum& spectrum, PerBand<float>& energies);
  void finish_batch();

  /// What OPUS_GET_FINAL_RANGE returns for frame `index` of the finished batch. Frames with the
  /// silence flag are not counted.
  [[nodiscard]] uint32_t get_final_range(size_t index) const { return jobs_[index].final_range; }

 private:
  std::vector<ParseJob> jobs_;
  size_t job_count_ = 0;
  uint32_t noise_seed_ = 0;
};

}  // namespace cuckoo::celt
