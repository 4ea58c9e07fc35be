#include <gmock/gmock.h>

#include <random>

#include "archive/stem_part.h"
#include "tests/archive/archive_cluster.h"

namespace cuckoo::archive {
namespace {

TEST(PartBlocks, HaveTheFramesOfTheWholePartAcrossHolesSegmentsAndOggPages) {
  std::mt19937 generator(1);
  pb::StemPage page;
  for (Stamp stamp{2, 7}; page.segments_size() < 1020; ++stamp.frame_index) {
    if (generator() % 40 == 0) stamp.frame_index += generator() % 100;
    if (generator() % 300 == 0) stamp = {stamp.segment + 2, 3};
    // 50 of the larger packets need more than one page.
    const size_t size = generator() % (page.segments_size() < 200 ? 4000 : 200);
    store::append_stem_frame(page, {stamp, std::string(size, static_cast<char>(generator()))});
  }
  const std::vector<store::StemFrame> frames = store::list_stem_frames(page);
  const EncodedPart part = encode_stem_part(frames);
  const std::string index_content = encode_part_index("part", part.index);
  EXPECT_FALSE(parse_part_index("other-part", index_content));
  const pb::PartIndex index = *parse_part_index("part", index_content);
  for (size_t first = 0; first < frames.size(); ++first) {
    const bool follows_hole =
        first == 0 || frames[first - 1].stamp.frame_index + 1 != frames[first].stamp.frame_index;
    Stamp stamp = frames[first].stamp;
    if (follows_hole) --stamp.frame_index;
    const int count = 1 + static_cast<int>(generator() % 150);
    const BlockRange blocks = find_part_blocks(index, stamp, count);
    const std::optional<pb::StemPage> actual = parse_part_blocks(
        index, blocks, part.content.substr(blocks.bytes.offset, blocks.bytes.length));
    pb::StemPage expected;
    const size_t end = std::min((first + count + 49) / 50 * 50, frames.size());
    for (size_t number = first / 50 * 50; number < end; ++number)
      store::append_stem_frame(expected, frames[number]);
    ASSERT_TRUE(actual && actual->SerializeAsString() == expected.SerializeAsString()) << first;
  }
}

/// A moved take whose stems have two parts.
class RangedReadTest : public testing::Test {
 protected:
  static constexpr uint32_t kFrameCount = kMaxPartFrames + 300;

  void SetUp() override {
    cluster_.start_coordinators();
    ASSERT_TRUE(cluster_.wait_until_moved({take_id_}));
    cluster_.stop_coordinators();
    cluster_.bucket.request_hook = [this](const simulator::Bucket::Request& request) {
      if (request.key.find(".opus") != std::string::npos)
        read_bytes_ += cluster_.bucket.apply_request(request)->content.size();
      return Status();
    };
  }

  /// Checks the frames of member 1 that a successful read returns.
  Status read_frames(uint32_t first_index, uint32_t count) {
    const Result<pb::StemPage> page = cluster_.wait_for(
        cluster_.get_client().read_stem(take_id_, 1, {take_id_.number, first_index}, count));
    if (!page) return page.error();
    pb::StemPage expected;
    for (uint32_t index = first_index; index < std::min(first_index + count, kFrameCount);
         ++index) {
      store::append_stem_frame(
          expected,
          {{take_id_.number, index}, store::make_payload({take_id_, 1, take_id_.number, index})});
    }
    expected.set_has_more(first_index + count < kFrameCount);
    EXPECT_TRUE(page->SerializeAsString() == expected.SerializeAsString()) << first_index;
    return {};
  }

  /// Returns the key of member 1's first part.
  std::string find_part_key() {
    return std::ranges::max(cluster_.find_objects("/member-1-"), {},
                            [&](const auto& key) { return cluster_.bucket.objects[key].size(); });
  }

  ArchiveCluster cluster_;
  const TakeId take_id_ = cluster_.record_take(kFrameCount);
  size_t read_bytes_ = 0;
};

TEST_F(RangedReadTest, AShortReadGetsOnlyItsBlocksAndAnErasureRemovesTheIndexes) {
  // 1,100 frames, of which some are in both parts, and the stem's last.
  for (const uint32_t first_index : {0, 7777, 14'750, 14'900, 15'200})
    EXPECT_TRUE(read_frames(first_index, 250));
  EXPECT_LT(read_bytes_, cluster_.bucket.objects[find_part_key()].size() / 8);

  ASSERT_EQ(cluster_.find_objects(".opus.index").size(), 4);
  cluster_.bucket.request_hook = nullptr;
  ASSERT_TRUE(cluster_.wait_for(cluster_.get_client().erase_user("user-1")));
  EXPECT_THAT(cluster_.find_objects("/member-1-"), testing::IsEmpty());
}

TEST_F(RangedReadTest, APartWithAMissingOrCorruptIndexIsReadWhole) {
  const std::string index_key = find_part_key() + ".index";
  cluster_.bucket.objects.at(index_key).back() ^= 1;
  EXPECT_TRUE(read_frames(14'000, 250));
  cluster_.bucket.objects.erase(index_key);
  cluster_.run_for(2min);
  EXPECT_TRUE(read_frames(14'000, 250));
}

TEST_F(RangedReadTest, ACorruptOrTruncatedBlockIsDataLoss) {
  cluster_.bucket.request_hook = nullptr;
  std::string& content = cluster_.bucket.objects[find_part_key()];
  content[content.size() - 10] ^= 1;
  EXPECT_TRUE(read_frames(14'900, 90).has_error(ErrorCode::kDataLoss));
  content.resize(content.size() / 2);
  EXPECT_TRUE(read_frames(14'900, 90).has_error(ErrorCode::kDataLoss));
}

}  // namespace
}  // namespace cuckoo::archive
