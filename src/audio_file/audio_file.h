#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "common/result.h"

namespace cuckoo::audio_file {

/// Reads any file that libsndfile reads as 48 kHz mono, without shifting it in time. Refuses a file
/// longer than one hour.
Result<std::vector<float>> read_audio_file(const std::filesystem::path& path);

/// Writes 48 kHz mono 16-bit WAV, clipping at full scale.
Status write_wav_file(const std::filesystem::path& path, std::span<const float> samples);

}  // namespace cuckoo::audio_file
