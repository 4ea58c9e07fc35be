#pragma once

#include <cstdint>
#include <span>
#include <string>

// 48 kHz 16-bit WAV. The layout is fixed, so a byte offset maps to a song position.

namespace cuckoo::exporting {

inline constexpr size_t kWavBytesPerSample = 2;

/// `sample_count` is per channel.
std::string encode_wav_header(uint64_t sample_count, int channel_count = 1);

/// Rounds `samples` to 16 bits, saturating outside -1 to 1.
std::string encode_wav_samples(std::span<const float> samples);

}  // namespace cuckoo::exporting
