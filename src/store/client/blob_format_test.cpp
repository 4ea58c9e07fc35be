#include "store/client/blob_format.h"

#include <gtest/gtest.h>

namespace cuckoo::store {
namespace {

TEST(BlobFormat, ChunkIsRefusedAfterAnyBitFlipOrTruncationOrUnderAnotherKey) {
  const TakeId take_id{7, 3};
  const BlobKey key{3, 2, 99};
  const std::vector<ChunkFrame> expected{{1, 1024, "first"}, {2, 1535, ""}};
  std::string blob = start_blob();
  for (const ChunkFrame& frame : expected) append_chunk_frame(blob, frame);
  finish_blob(blob, take_id, key);

  std::vector<ChunkFrame> frames;
  for (size_t bit_index = 0; bit_index < blob.size() * 8; ++bit_index) {
    std::string flipped = blob;
    flipped[bit_index / 8] ^= static_cast<char>(1 << bit_index % 8);
    EXPECT_FALSE(parse_chunk(flipped, take_id, key, frames));
    EXPECT_FALSE(parse_chunk(blob.substr(0, bit_index / 8), take_id, key, frames));
  }
  EXPECT_FALSE(parse_chunk(blob, {7, 4}, key, frames));
  EXPECT_FALSE(parse_chunk(blob, take_id, {3, 2, 98}, frames));
  EXPECT_TRUE(parse_chunk(blob, take_id, key, frames));
  EXPECT_EQ(frames, expected);
}

TEST(BlobFormat, RunsRoundTripAndRefuseDisorderAndExcess) {
  const BlobKeys keys{{1, 0, 5}, {1, 0, 6}, {1, 0, 8}, {1, 1, 9}, {2, 1, 10}};
  BlobRuns runs = encode_blob_runs(keys);
  EXPECT_EQ(runs.size(), 4);
  EXPECT_EQ(*decode_blob_runs(runs), keys);
  EXPECT_FALSE(decode_blob_runs(runs, 4));
  runs.SwapElements(0, 1);
  EXPECT_FALSE(decode_blob_runs(runs));
}

}  // namespace
}  // namespace cuckoo::store
