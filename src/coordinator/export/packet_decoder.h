#pragma once

#include <span>
#include <string>
#include <vector>

#include "audio/celt/mode.h"

// Decodes stored packets with the mixer's vectorized CELT decoder, which is several times faster
// than libopus. If a packet depends on its predecessor, libopus decodes all of them instead.
// An empty packet is silent.

namespace cuckoo::exporting {

/// Frames whose indexes in two calls differ by a multiple of this get the same noise in the bins
/// without pulses, if both calls have their whole batch.
inline constexpr int kDecoderBatchFrames = 32;

/// Returns kFrameSamples for each packet. The first frame lacks its overlap with the previous one.
std::vector<float> decode_packets(std::span<const std::string> packets);

/// Returns, for each of `indexes`, the sum of `weights` times the squared bins of that packet.
std::vector<float> measure_weighted_powers(std::span<const std::string> packets,
                                           std::span<const size_t> indexes,
                                           const celt::Spectrum& weights);

}  // namespace cuckoo::exporting
