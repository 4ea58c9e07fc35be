#pragma once

#include <bit>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace cuckoo::decoder {

/// A writer that cannot seek back states a size of at least this. sox has the lowest, in AIFF.
inline constexpr uint64_t kMinPlaceholderSize = 0x7EFF'0000;

/// Reads `size` bytes, at most 8, at `offset`. Bytes past the end count as 0.
uint64_t read_integer(std::string_view bytes, size_t offset, size_t size, std::endian byte_order);

/// Returns the offset of the first chunk `tag` in a RIFF, RIFX or AIFF file.
std::optional<size_t> find_chunk(std::string_view bytes, std::string_view tag,
                                 std::endian byte_order);

/// Returns the content of standard input, which stays valid until the process exits.
Result<std::string_view> map_standard_input();

/// A leading ID3v2 tag can exceed the 1 MiB that libavformat probes.
std::string_view skip_id3_tags(std::string_view bytes);

/// A file for libavformat, which would not recognize the zero sizes of a streamed AIFF or RF64
/// file.
class InputFile {
 public:
  explicit InputFile(std::string_view bytes);

  [[nodiscard]] std::string_view get_bytes() const { return bytes_; }

  /// Whether this is a WAV or AIFF file whose header states no real size or duration.
  [[nodiscard]] bool has_placeholder_size() const;

  /// The callbacks of an AVIOContext whose opaque pointer is an InputFile.
  static int read_bytes(void* input, uint8_t* buffer, int size);
  static int64_t seek_to(void* input, int64_t offset, int whence);

 private:
  void complete_aiff_header();
  void complete_rf64_header();

  std::string_view bytes_;
  /// Replaces the first bytes.
  std::string header_;
  int64_t position_ = 0;
};

}  // namespace cuckoo::decoder
