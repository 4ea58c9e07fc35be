#pragma once

#include <optional>
#include <string_view>

#include "app/decoder/mono_writer.h"

namespace cuckoo::decoder {

/// Decodes a FLAC file of 32 bits per sample, which FFmpeg 5.1 cannot, with libFLAC. Returns
/// nothing if `bytes` is any other file.
std::optional<Status> decode_32_bit_flac(std::string_view bytes, MonoWriter& writer);

}  // namespace cuckoo::decoder
