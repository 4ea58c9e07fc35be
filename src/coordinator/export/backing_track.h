#pragma once

#include <string>

#include "base/result.h"

namespace cuckoo::exporting {

struct BackingTrack {
  /// 48 kHz stereo. Browsers decode FLAC without the delay that they each give to lossy formats.
  std::string flac_bytes;
  /// Of `flac_bytes`, in hexadecimal.
  std::string sha256;
  /// Per channel.
  int64_t sample_count = 0;
  /// The file as it was given.
  std::string source_bytes;
  std::string source_sha256;
  /// See audio::AudioReader.
  std::string timing_warning;
};

/// Decodes an audio file to stereo, and lowers all of it if it would clip. Blocks.
Result<BackingTrack> convert_backing_track(const std::string& path);

}  // namespace cuckoo::exporting
