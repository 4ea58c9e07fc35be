#pragma once

#include "audio/celt/mode.h"

namespace cuckoo::celt {

/// The time-frequency resolution of a frame (RFC 6716, section 4.3.4.5).
struct BlockLayout {
  /// Whether the frame has kShortBlockCount interleaved MDCTs instead of one.
  bool has_short_blocks;
  /// If false, the coded vectors already are MDCT coefficients.
  bool has_changes;
  /// The number of time blocks that each band is coded as: a power of two up to 16.
  PerBand<uint8_t> block_counts;
};

/// Converts each band from its coded resolution and order to those of the frame's MDCT.
void undo_resolution_changes(const BlockLayout& layout, Spectrum& spectrum);

}  // namespace cuckoo::celt
