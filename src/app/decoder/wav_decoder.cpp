#include "app/decoder/wav_decoder.h"

#include "app/decoder/input_file.h"

namespace cuckoo::decoder {
namespace {

constexpr uint64_t kIntegerFormat = 1;
constexpr uint64_t kFloatFormat = 3;
constexpr uint64_t kExtensibleFormat = 0xFFFE;

float convert_wav_sample(uint64_t bits, size_t sample_bytes, bool is_float) {
  if (is_float) {
    return sample_bytes == 4 ? std::bit_cast<float>(static_cast<uint32_t>(bits))
                             : static_cast<float>(std::bit_cast<double>(bits));
  }
  if (sample_bytes == 1) bits ^= 0x80;  // Only these are unsigned.
  return static_cast<float>(static_cast<int64_t>(bits << (64 - 8 * sample_bytes))) * 0x1p-63F;
}

}  // namespace

std::optional<Status> decode_uncommon_wav(std::string_view bytes, MonoWriter& writer) {
  const bool is_big_endian = bytes.starts_with("RIFX");
  if (!is_big_endian && !bytes.starts_with("RIFF")) return std::nullopt;
  const std::endian byte_order = is_big_endian ? std::endian::big : std::endian::little;
  const std::optional<size_t> format_offset = find_chunk(bytes, "fmt ", byte_order);
  const std::optional<size_t> data_offset = find_chunk(bytes, "data", byte_order);
  if (!format_offset || !data_offset) return std::nullopt;
  const auto read_field = [&](size_t offset, size_t size) {
    return read_integer(bytes, *format_offset + 8 + offset, size, byte_order);
  };
  uint64_t format = read_field(0, 2);
  // Big-endian writers differ in whether the GUID starts with a field of 16 or of 32 bits.
  if (format == kExtensibleFormat) format = read_field(24, 2) | read_field(26, 2);
  const size_t channel_count = read_field(2, 2);
  const size_t sample_bytes = channel_count == 0 ? 0 : read_field(12, 2) / channel_count;
  const bool is_integer = format == kIntegerFormat && sample_bytes >= 1 && sample_bytes <= 8;
  const bool is_float = format == kFloatFormat && (sample_bytes == 4 || sample_bytes == 8);
  const bool is_uncommon =
      is_big_endian ? is_integer || is_float : is_integer && read_field(14, 2) > 32;
  if (!is_uncommon) return std::nullopt;

  const std::string_view data =
      bytes.substr(*data_offset + 8, read_integer(bytes, *data_offset + 4, 4, byte_order));
  const size_t sample_count = data.size() / sample_bytes;
  Status status;
  std::vector<float> samples;
  for (size_t index = 0; status && index < sample_count;) {
    samples.resize(std::min(sample_count - index, 256 * channel_count));
    for (float& sample : samples)
      sample =
          convert_wav_sample(read_integer(data, sample_bytes * index++, sample_bytes, byte_order),
                             sample_bytes, is_float);
    status = writer.write_interleaved(samples, static_cast<int>(read_field(4, 4)),
                                      static_cast<int>(channel_count));
  }
  return status;
}

}  // namespace cuckoo::decoder
