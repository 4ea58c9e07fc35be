#include "platform/block_cache/block_cache.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>
#include <ranges>
#include <thread>
#include <vector>

namespace cuckoo {
namespace {

using Block = std::vector<uint8_t>;

/// More than the cache keeps of one size.
constexpr size_t kBurstBlockCount = 50'000;

class BlockCacheTest : public testing::Test {
 protected:
  void SetUp() override {
#ifdef CUCKOO_HAS_SANITIZER
    GTEST_SKIP() << "a sanitizer has its own operator new";
#endif
    platform::enable_block_cache(1 << 15);
  }
};

TEST_F(BlockCacheTest, ReusesABlockThatIsDeletedWithoutItsSize) {
  std::vector<void*> blocks(100);
  for (void*& block : blocks) block = operator new(100);
  for (void* block : blocks) operator delete(block);
  for (void* block : blocks | std::views::reverse) ASSERT_EQ(operator new(100), block);
  for (void* block : blocks) operator delete(block);
}

TEST_F(BlockCacheTest, ReusesABurstOfBlocksNewestFirst) {
  std::vector<Block> blocks(1000, Block(160));
  std::vector<const uint8_t*> addresses(blocks.size());
  std::ranges::transform(blocks, addresses.rbegin(),
                         [](const Block& block) { return block.data(); });
  for (Block& block : blocks) block = Block();
  for (size_t index = 0; index < blocks.size(); ++index) {
    blocks[index].resize(160);
    ASSERT_EQ(blocks[index].data(), addresses[index]);
  }
}

TEST_F(BlockCacheTest, ReturnsEnoughBytesAfterADeleteOfAnySize) {
  for (size_t freed_size = 1; freed_size < 600; ++freed_size) {
    for (size_t size = freed_size; size < freed_size + 40; ++size) {
      operator delete(operator new(freed_size), freed_size);
      Block block(size);
      ASSERT_GE(malloc_usable_size(block.data()), size);
    }
  }
}

TEST_F(BlockCacheTest, FreesTheBlocksOfAThreadThatExits) {
  const auto free_blocks_on_thread = [] {
    std::vector<Block> blocks(kBurstBlockCount, Block(200));
    std::jthread([&] { blocks.clear(); }).join();
  };
  free_blocks_on_thread();
  const size_t used_bytes = mallinfo2().uordblks;
  free_blocks_on_thread();
  EXPECT_LT(mallinfo2().uordblks, used_bytes + kBurstBlockCount);
}

}  // namespace
}  // namespace cuckoo
