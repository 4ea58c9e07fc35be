#include "store/replica/fence_cache.h"

#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

class CachedFences : public testing::Test {
 protected:
  static constexpr TakeId kTakeId{7, 1};

  Future<Status> write_fence(uint32_t number) {
    auto state = make_take_message<pb::TakeState>(kTakeId);
    state.add_capture_fences()->set_number(number);
    return cache.run_write(
        [state](DiskTransaction& transaction) { apply_state(transaction, state); });
  }

  uint32_t load_number() {
    CaptureFences fences;
    const auto load = [&](DiskReader& reader) { fences = cache.load_fences(reader, kTakeId); };
    EXPECT_TRUE(world.wait_for(cache.run_read(load), 1s));
    return get_fence_number(fences, 0);
  }

  std::optional<uint32_t> find_number() {
    CaptureFences fences;
    if (!cache.find_fences(kTakeId, fences)) return std::nullopt;
    return get_fence_number(fences, 0);
  }

  simulator::Simulation simulation{1};
  simulator::World& world = simulation.world;
  simulator::Node node{simulation, "store"};
  harness::SimulatedDisk disk;
  const std::unique_ptr<ChunkStore> chunk_store =
      disk.open_chunk_store(node.get_environment().scheduler);
  FenceCache cache{*chunk_store};
};

TEST_F(CachedFences, ReadDuringAnUnsyncedWriteLeavesNoOutdatedEntry) {
  ASSERT_TRUE(world.wait_for(write_fence(1), 1s));
  EXPECT_EQ(load_number(), 1);
  EXPECT_EQ(find_number(), 1);

  disk.set_sync_delay(100ms);
  Future<Status> write = write_fence(2);
  world.run_for(10ms);
  EXPECT_EQ(load_number(), 1);
  ASSERT_TRUE(world.wait_for(std::move(write), 1s));
  EXPECT_EQ(find_number(), std::nullopt);
  EXPECT_EQ(load_number(), 2);
  EXPECT_EQ(find_number(), 2);
}

TEST_F(CachedFences, ResetOfTheDiskRemovesTheEntries) {
  ASSERT_TRUE(world.wait_for(write_fence(1), 1s));
  EXPECT_EQ(load_number(), 1);
  disk.restore_image({});
  EXPECT_EQ(find_number(), std::nullopt);
}

}  // namespace
}  // namespace cuckoo::store
