#pragma once

#include <functional>
#include <optional>
#include <span>

#include "archive/archive.pb.h"
#include "objects/object_store.h"
#include "store/client/stem_page.h"
#include "store/replica/block_reader.h"

namespace cuckoo::archive {

/// Five minutes. It bounds the memory and the time that one object takes.
inline constexpr int kMaxPartFrames = 15'000;

struct EncodedPart {
  /// An Ogg Opus file with one packet per frame.
  std::string content;
  pb::PartIndex index;
};

/// `frames` must not be empty.
EncodedPart encode_stem_part(std::span<const store::StemFrame> frames);
/// Returns nothing if `file` is not from encode_stem_part().
std::optional<pb::StemPage> parse_stem_part(std::string_view file);

/// The result starts with a checksum, which also covers `part_file`, the name of the part.
std::string encode_part_index(const std::string& part_file, const pb::PartIndex& index);
/// Returns nothing if `content` is corrupt, or is the index of another part.
std::optional<pb::PartIndex> parse_part_index(const std::string& part_file,
                                              std::string_view content);

/// The blocks [first, end) of a PartIndex.
struct BlockRange {
  int first = 0;
  int end = 0;
  objects::ObjectRange bytes;
};
/// Returns the blocks with the first `frame_count` frames from `first_stamp` on, or as many of
/// those as the part has.
BlockRange find_part_blocks(const pb::PartIndex& index, Stamp first_stamp, int frame_count);
/// Returns all frames of `blocks`, or nothing if `bytes` do not match their hashes.
std::optional<pb::StemPage> parse_part_blocks(const pb::PartIndex& index, BlockRange blocks,
                                              std::string_view bytes);

/// Passes the frames to `visitor` in the form in which a seal hashes them.
void visit_blocks(MemberId member_id, const pb::StemPage& frames,
                  const std::function<void(uint32_t segment, const store::Block&)>& visitor);

}  // namespace cuckoo::archive
