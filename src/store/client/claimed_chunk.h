#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>

#include "base/receipt_range.h"
#include "protocol/capture_permit.h"
#include "store/client/blob_format.h"

namespace cuckoo::store {

/// Frames of one member with the same claim and consecutive receipts.
struct FrameRun {
  MemberId member_id = 0;
  protocol::CaptureClaim claim;
  ReceiptRange receipts;
};

using ChunkReceipts = boost::container::small_vector<ReceiptRange, kMaxSeats>;

/// A chunk that has not been compared with its take's capture fences.
struct ClaimedChunk {
  using FramePredicate = std::function<bool(const FrameRun& run, Stamp stamp)>;

  [[nodiscard]] TakeId get_take_id() const { return {chunk.room_id(), chunk.take_number()}; }
  /// Returns a chunk with `chunk_id`, and with the frames that satisfy `predicate`.
  [[nodiscard]] ClaimedChunk select_frames(uint64_t chunk_id,
                                           const FramePredicate& predicate) const;
  [[nodiscard]] ChunkReceipts list_receipts() const;
  [[nodiscard]] size_t count_frames() const;

  pb::Chunk chunk;
  /// A member's runs are in the order of that member's frames in the chunk.
  boost::container::small_vector<FrameRun, kMaxSeats> runs;
  /// As for ChunkReplicator::add_chunk().
  std::shared_ptr<bool> saved_flag;
  Time creation_time;
};

}  // namespace cuckoo::store
