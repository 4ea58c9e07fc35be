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

TEST(BlobFormat, ManifestKeepsConsecutiveAndSkippedNumbers) {
  for (const uint32_t number : {3U, kMinRevisionFloor + 5}) {
    SealedTake sealed{.chunk_keys = {{1, 0, 5}, {1, 0, 6}, {1, 0, 7}},
                      .late_chunks = {{{1, 0, 6}, 2}, {{1, 0, 7}, number}},
                      .manifest_index = number + 2,
                      .earlier_manifest_ids = {{1, 11}, {2, 12}, {number, 13}}};
    sealed.manifest.set_revision(number + 1);
    const SealedTake parsed =
        parse_manifest_blob(encode_manifest_blob(sealed, {7, 1}, 14), {7, 1}, 14).value();
    EXPECT_EQ(parsed.manifest.revision(), number + 1);
    EXPECT_EQ(parsed.manifest_index, sealed.manifest_index);
    EXPECT_EQ(parsed.chunk_keys, sealed.chunk_keys);
    EXPECT_EQ(parsed.late_chunks, sealed.late_chunks);
    EXPECT_EQ(parsed.earlier_manifest_ids, sealed.earlier_manifest_ids);
  }
}

}  // namespace
}  // namespace cuckoo::store
