#include "coordinator/export/wav.h"

#include <algorithm>
#include <cstring>

#include "base/frame.h"
#include "coordinator/export/little_endian.h"

namespace cuckoo::exporting {

std::string encode_wav_header(uint64_t sample_count, int channel_count) {
  const size_t block_size = channel_count * kWavBytesPerSample;
  const uint32_t data_size = sample_count * block_size;
  const std::string format =
      encode_integer<uint16_t>(1) +  // PCM
      encode_integer<uint16_t>(channel_count) + encode_integer<uint32_t>(kSampleRate) +
      encode_integer<uint32_t>(kSampleRate * block_size) + encode_integer<uint16_t>(block_size) +
      encode_integer<uint16_t>(8 * kWavBytesPerSample);
  const std::string chunks = "WAVEfmt " + encode_integer<uint32_t>(format.size()) + format +
                             "data" + encode_integer<uint32_t>(data_size);
  return "RIFF" + encode_integer<uint32_t>(chunks.size() + data_size) + chunks;
}

std::string encode_wav_samples(std::span<const float> samples) {
  std::string bytes(samples.size() * kWavBytesPerSample, '\0');
  char* output = bytes.data();
  for (const float sample : samples) {
    // Truncating a biased, nonnegative value rounds to nearest, and vectorizes.
    const float biased = std::min(65535.0F, std::max(0.0F, sample * 32768 + 32768.5F));
    const auto value = static_cast<int16_t>(static_cast<int>(biased) - 32768);
    std::memcpy(output, &value, sizeof value);
    output += sizeof value;
  }
  return bytes;
}

}  // namespace cuckoo::exporting
