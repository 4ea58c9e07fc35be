#pragma once

#include "audio/opus_codec.h"
#include "coordinator/export/file_encoder.h"

namespace cuckoo::exporting {

inline constexpr audio::EncoderSettings kOpusMixSettings{.complexity = 4, .bitrate = 96'000};

/// Encodes the mix as Ogg Opus whose decoded true peak is at most kMixCeiling. Coding noise raises
/// peaks by an amount that only decoding shows, so a loud mix is encoded again at a lower gain.
std::unique_ptr<FileEncoder> create_opus_mix_encoder(const EncoderTarget& target);

}  // namespace cuckoo::exporting
