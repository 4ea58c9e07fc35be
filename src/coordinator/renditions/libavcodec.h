#pragma once

#include <span>
#include <string>

#include "coordinator/renditions/stereo.h"

namespace cuckoo::renditions {

/// Encodes whole frames. `options` are the encoder's, as "NAME=VALUE,...".
Result<std::vector<std::string>> encode_with_libavcodec(const char* name, const char* options,
                                                        const Stereo& samples, int bitrate);
Result<Stereo> decode_with_libavcodec(const char* name, std::string_view configuration,
                                      std::span<const std::string> packets);

/// Of libavcodec and of LAME.
Result<std::string> get_libavcodec_versions();

}  // namespace cuckoo::renditions
