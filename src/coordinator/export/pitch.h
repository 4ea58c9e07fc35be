#pragma once

#include <span>

#include "base/frame.h"

namespace cuckoo::exporting {

/// Looks for a period of 2.7 to 16 ms, which can be a multiple of a high note's, in two frames.
bool has_pitch(std::span<const float, 2 * kFrameSamples> samples);

}  // namespace cuckoo::exporting
