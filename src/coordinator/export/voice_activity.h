#pragma once

#include <span>
#include <string>
#include <vector>

namespace cuckoo::exporting {

/// The result of find_sung_frames() depends on this many frames before and after each frame.
inline constexpr uint32_t kVoiceContextFrames = 220;

/// Returns for each position whether the singer was singing in `later`, including the pauses
/// within a phrase. `earlier` is what it would replace, and sets the level that counts as silence.
/// Both hold an Opus packet or an empty string per position. See journal/passes.md.
std::vector<bool> find_sung_frames(std::span<const std::string> later,
                                   std::span<const std::string> earlier);

}  // namespace cuckoo::exporting
