#pragma once

#include "audio/celt/mode.h"

/// CELT's MDCT, factored into two steps. Folding rotates the sample pairs that mirror each other
/// around a frame boundary, within kHalfOverlapSamples of it. A DCT-IV then transforms the
/// kFrameSamples folded samples between two boundaries.
namespace cuckoo::celt {

/// Computes the tables of the functions below, so that their first call does not allocate.
void prepare_mdct();

/// The rising half of the overlap window (RFC 6716, section 4.3.7), for index < kOverlapSamples.
float compute_window(int index);

/// Both work in place on [boundary - kHalfOverlapSamples, boundary + kHalfOverlapSamples).
void fold_boundary(float* boundary);
void unfold_boundary(float* boundary);

void transform_to_spectrum(const float* folded_samples, Spectrum& spectrum);
/// Does not read the padding of `spectrum`.
void transform_to_samples(const Spectrum& spectrum, float* folded_samples);

/// Replaces kShortBlockCount interleaved short MDCTs by the long MDCT of the same signal. Both
/// fold the frame's outer boundaries alike, so no other frame is needed.
void convert_short_blocks(Spectrum& spectrum);

}  // namespace cuckoo::celt
