#include "audio/celt/frame_decoder.h"

#include "audio/celt/mdct.h"
#include "audio/celt/tables.h"
#include "base/check.h"

namespace cuckoo::celt {

FrameDecoder::FrameDecoder(size_t max_batch_size) : jobs_(max_batch_size) {
  CUCKOO_CHECK(max_batch_size <= kMaxParseJobCount);
  // The first use of the tables takes a lock and computes them.
  get_tables();
  prepare_mdct();
}

void FrameDecoder::add_frame(const OpenedFrame& frame, Spectrum& spectrum,
                             PerBand<float>& energies) {
  if (frame.is_silence) {
    energies = frame.coarse_energies;
    spectrum.bins.fill(0);
    return;
  }
  CUCKOO_CHECK(job_count_ < jobs_.size());
  jobs_[job_count_++] = {&frame, &spectrum, &energies};
}

void FrameDecoder::finish_batch() {
  const auto jobs = std::span(jobs_).first(job_count_);
  parse_frames(jobs, noise_seed_);
  for (const ParseJob& job : jobs) {
    if (job.layout.has_changes) undo_resolution_changes(job.layout, *job.spectrum);
    if (job.layout.has_short_blocks) convert_short_blocks(*job.spectrum);
  }
  job_count_ = 0;
}

}  // namespace cuckoo::celt
