#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

/// Writer 1 fences member 1. Writer 0 has no CaptureAuthority, so it holds fenced frames for good.
class CaptureFenceTest : public testing::Test {
 protected:
  Future<Status> write_fence() {
    pb::CaptureFence fence;
    fence.set_member_id(1);
    fence.set_number(1);
    return cluster.get_writer(1).write_fence(take_id, fence);
  }

  /// Appends one frame of each member, and returns the members of whom any disk gets it.
  std::set<MemberId> list_stored_members() {
    cluster.append_range(take_id, 0, 1);
    cluster.run_for(2s);
    std::set<MemberId> member_ids;
    for (const auto& [frame, copy_count] : cluster.count_copies())
      member_ids.insert(frame.member_id);
    return member_ids;
  }

  StoreCluster cluster;
  simulator::Network& network = cluster.simulation.network;
  const TakeId take_id = cluster.draw_take_id();
};

TEST_F(CaptureFenceTest, HoldsOnlyTheFencedMembersFrames) {
  network.add_partition({"mixer-1"}, {"store-2"});
  ASSERT_TRUE(cluster.wait_for(write_fence()));
  network.add_partition({"mixer-0"}, {"store-0"});
  EXPECT_EQ(list_stored_members(), std::set<MemberId>{2});
  ASSERT_EQ(cluster.saved_frames.size(), 1);
  EXPECT_EQ(cluster.saved_frames.begin()->first.member_id, 2);
}

TEST_F(CaptureFenceTest, NeedsTwoStores) {
  network.add_partition({"mixer-1"}, {"store-1", "store-2"});
  EXPECT_TRUE(cluster.wait_for(write_fence()).has_error(ErrorCode::kUnavailable));
}

TEST_F(CaptureFenceTest, AcknowledgementFromBeforeAWipeDoesNotCount) {
  network.add_partition({"mixer-1"}, {"store-2"});
  const auto delay = network.add_partition({"mixer-1"}, {"store-1"}, true);
  const auto write = write_fence();
  cluster.run_for(50ms);
  cluster.stores[0].disk.wipe_contents();
  cluster.start_store(0);
  // Store 0 compares itself with its peers, neither of which has the fence yet.
  cluster.run_for(1s);
  network.heal_partition(delay);
  EXPECT_FALSE(cluster.wait_for(write));
  ASSERT_TRUE(cluster.wait_for(write_fence()));
  network.add_partition({"mixer-0"}, {"store-1"});
  EXPECT_EQ(list_stored_members(), std::set<MemberId>{2});
}

TEST_F(CaptureFenceTest, WipedStoreAnswersNoReadBeforeItsComparison) {
  network.add_partition({"mixer-1"}, {"store-2"});
  network.add_partition({"store-2"}, {"store-0", "store-1"});
  ASSERT_TRUE(cluster.wait_for(write_fence()));
  network.add_partition({"mixer-0", "store-0"}, {"store-1"});
  cluster.stores[0].disk.wipe_contents();
  cluster.start_store(0);
  cluster.run_for(20ms);
  EXPECT_FALSE(list_stored_members().contains(1));
}

TEST_F(CaptureFenceTest, ReadFromAReplacedProcessDoesNotCount) {
  const auto isolation = cluster.isolate_store(2);
  cluster.run_for(10ms);
  cluster.stores[2].node->process.pause();
  cluster.run_for(11s);
  network.heal_partition(isolation);
  cluster.stores.push_back({"store-2", "rack-2", "store-2"});
  cluster.start_store(3);
  cluster.run_for(10s);
  network.add_partition({"mixer-1", "store-1", "store-2"}, {"store-0"});
  ASSERT_TRUE(cluster.wait_for(write_fence()));
  cluster.kill_store(3);
  network.add_partition({"mixer-0", "store-2"}, {"store-1"});
  network.add_partition({"store-2"}, {"etcd-0", "etcd-1", "etcd-2"});
  cluster.stores[2].node->transport.start_listening();
  cluster.stores[2].node->process.resume();
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.get_writer().is_writable(take_id.room_id));
  EXPECT_FALSE(list_stored_members().contains(1));
}

}  // namespace
}  // namespace cuckoo::store
