#pragma once

#include "base/result.h"
#include "protocol/api/api.pb.h"

namespace cuckoo::coordinator {

inline constexpr size_t kMaxLyricsBytes = 256 << 10;

/// Parses an LRC file in UTF-8, or in UTF-16 with a byte order mark. The lines are in order of
/// time, and have the offset applied. Fails with kInvalidArgument.
Result<api::Lyrics> parse_lyrics(std::string_view bytes);

}  // namespace cuckoo::coordinator
