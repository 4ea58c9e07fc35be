#pragma once

#include "audio/celt/post_filter.h"
#include "audio/celt/range_decoder.h"

namespace cuckoo::celt {

/// A frame that is parsed up to the end of its coarse energies. It owns a copy of its bytes.
struct OpenedFrame {
  /// The frame's silence flag. If set, no more symbols follow.
  bool is_silence;
  bool has_short_blocks;
  /// Whether the energies are independent of the previous frame.
  bool is_intra;
  PostFilter post_filter;
  /// Within 0.5 (3 dB) of the final energies.
  PerBand<float> coarse_energies;
  /// log2 of the RMS amplitude of the loudest band after de-emphasis, within about 0.5.
  float log_level;
  RangeDecoder::State decoder_state;
  int payload_size;
  std::array<uint8_t, kMaxPayloadBytes> payload;
};

/// Parses the start of `payload`, a frame of 2 to kMaxPayloadBytes bytes without the TOC byte.
/// Returns false if an energy residual is impossibly large.
[[nodiscard]] bool open_frame(ByteSpan payload, const PerBand<float>& previous_energies,
                              OpenedFrame& frame);

/// The share of a band's coarse residual that is added to the prediction for higher bands.
inline constexpr float kIntraResidualWeight = 1 - 4915.0F / 32768;
inline constexpr float kInterResidualWeight = 1 - 6554.0F / 32768;

}  // namespace cuckoo::celt
