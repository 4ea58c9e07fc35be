#pragma once

#include <functional>
#include <optional>
#include <span>

#include "store/client/stem_page.h"
#include "store/replica/block_reader.h"

namespace cuckoo::archive {

/// Five minutes. It bounds the memory and the time that one object takes.
inline constexpr int kMaxPartFrames = 15'000;

/// Returns an Ogg Opus file with one packet per frame of `frames`, which must not be empty.
std::string encode_stem_part(std::span<const store::StemFrame> frames);
/// Returns nothing if `file` is not from encode_stem_part().
std::optional<pb::StemPage> parse_stem_part(std::string_view file);

/// Passes the frames to `visitor` in the form in which a seal hashes them.
void visit_blocks(MemberId member_id, const pb::StemPage& frames,
                  const std::function<void(uint32_t segment, const store::Block&)>& visitor);

}  // namespace cuckoo::archive
