#pragma once

#include <cstdint>
#include <vector>

namespace cuckoo::audio {

/// Generates a sung melody: a glottal pulse train with vibrato and breath noise through three
/// formants. `seed` selects the notes and `peak` is the largest sample magnitude.
std::vector<float> synthesize_voice(uint32_t seed, int frame_count, float peak);

}  // namespace cuckoo::audio
