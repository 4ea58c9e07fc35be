#include "store/client/claimed_chunk.h"

#include "base/check.h"

namespace cuckoo::store {

ClaimedChunk ClaimedChunk::select_frames(uint64_t chunk_id, const FramePredicate& predicate) const {
  const BlobKey key{chunk.segment(), chunk.block_index(), chunk.id()};
  std::vector<ChunkFrame> frames;
  CUCKOO_CHECK(parse_chunk(chunk.blob(), get_take_id(), key, frames));
  ClaimedChunk selection{.saved_flag = saved_flag, .creation_time = creation_time};
  std::string blob = start_blob();
  auto remaining_runs = runs;
  for (const ChunkFrame& frame : frames) {
    const auto run = std::ranges::find_if(remaining_runs, [&](const FrameRun& candidate) {
      return candidate.member_id == frame.member_id && candidate.receipts.count != 0;
    });
    CUCKOO_CHECK(run != remaining_runs.end());
    if (predicate(*run, {key.segment, frame.frame_index, chunk.take_number()})) {
      append_chunk_frame(blob, frame);
      selection.runs.push_back({run->member_id, run->claim, {run->receipts.first, 1}});
    }
    run->receipts = {run->receipts.first + 1, run->receipts.count - 1};
  }
  selection.chunk =
      finish_chunk(std::move(blob), get_take_id(), {key.segment, key.block_index, chunk_id});
  *selection.chunk.mutable_users() = chunk.users();
  return selection;
}

ChunkReceipts ClaimedChunk::list_receipts() const {
  ChunkReceipts receipts;
  receipts.reserve(runs.size());
  for (const FrameRun& run : runs) receipts.push_back(run.receipts);
  return receipts;
}

size_t ClaimedChunk::count_frames() const {
  size_t frame_count = 0;
  for (const FrameRun& run : runs) frame_count += run.receipts.count;
  return frame_count;
}

}  // namespace cuckoo::store
