#pragma once

#include <optional>
#include <string_view>

#include "app/decoder/mono_writer.h"

namespace cuckoo::decoder {

/// Decodes the PCM WAV files that FFmpeg 5.1 refuses or misreads: big-endian ones, and those with
/// integers of over 32 bits. Returns nothing if `bytes` is any other file.
std::optional<Status> decode_uncommon_wav(std::string_view bytes, MonoWriter& writer);

}  // namespace cuckoo::decoder
