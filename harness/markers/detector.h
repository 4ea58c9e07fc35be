#pragma once

#include <optional>

#include "harness/markers/marker.h"

namespace cuckoo::markers {

/// How far from its expected position a marker is looked for: 30 ms.
inline constexpr int kSearchSamples = 1440;

/// Looks for the marker `id` of a voice in `seat_index`, whose frame should start at
/// `audio[expected_index]`. Returns how many samples later it starts, or nullopt if it is absent.
/// `audio` plays `rate` samples of the song per sample.
std::optional<double> locate_marker(std::span<const float> audio, int64_t expected_index,
                                    size_t seat_index, MarkerId id, double rate = 1);

/// As locate_marker(), for a frame that may have lost its marker. A search then often meets only
/// noise, so a match away from `expected_index` needs more confidence.
std::optional<double> locate_partial_marker(std::span<const float> audio, int64_t expected_index,
                                            size_t seat_index, MarkerId id, double rate);

}  // namespace cuckoo::markers
