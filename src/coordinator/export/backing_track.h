#pragma once

#include <string>

#include "base/result.h"

namespace cuckoo::exporting {

struct BackingTrack {
  /// 48 kHz mono. Browsers decode FLAC without the delay that they each give to lossy formats.
  std::string flac_bytes;
  /// Of `flac_bytes`, in hexadecimal.
  std::string sha256;
  int64_t sample_count = 0;
};

/// Decodes an audio file as a native client does. Blocks.
Result<BackingTrack> convert_backing_track(const std::string& path);

}  // namespace cuckoo::exporting
