// Seals and fences while replicas lose or roll back their data.

#include <gmock/gmock.h>

#include "protocol/mixer_rpc.pb.h"
#include "store/client/quorum.h"
#include "store/client/replica.pb.h"
#include "store/client/take_state.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

/// Saves an open take on stores 0 and 1 only. Store 2 is left down.
TakeId save_without_third_store(StoreCluster& cluster) {
  cluster.kill_store(2);
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  EXPECT_TRUE(cluster.wait_until_saved());
  return take_id;
}

/// Damages store 0, which shares its only copies with store 1, while store 1 is frozen. If it is
/// then empty, it needs an accepted loss, because store 2 restarts too.
void expect_seal_to_wait(
    Duration frozen_duration, bool is_store_empty,
    const std::function<void(StoreCluster&, harness::SimulatedDisk::Image)>& damage) {
  StoreCluster cluster;
  const auto old_image = cluster.stores[0].disk.copy_image();
  const TakeId take_id = save_without_third_store(cluster);
  cluster.stores[1].node->process.pause();
  damage(cluster, old_image);
  cluster.start_store(0);
  cluster.start_store(2);
  const Future<> seal = cluster.start_seal(make_description(take_id, 20));
  cluster.run_for(frozen_duration);
  EXPECT_FALSE(seal.is_ready());
  cluster.stores[1].node->process.resume();
  if (is_store_empty) cluster.accept_loss(0);
  cluster.wait_for(seal);
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Fault, SealWaitsForTheOnlyIntactCopyAfterAWipe) {
  expect_seal_to_wait(2min, true, [](StoreCluster& cluster, const auto&) {
    cluster.stores[0].disk.wipe_contents();
  });
}

TEST(Fault, SealWaitsForTheOnlyIntactCopyAfterABitFlip) {
  expect_seal_to_wait(2min, false, [](StoreCluster& cluster, const auto&) {
    cluster.stores[0].disk.flip_bits(cluster.get_random(), 1);
  });
}

TEST(Fault, SealWaitsForTheOnlyIntactCopyAfterARollback) {
  expect_seal_to_wait(2min, true, [](StoreCluster& cluster, const auto& old_image) {
    cluster.run_for(3s);
    cluster.stores[0].disk.restore_image(old_image);
  });
}

TEST(Fault, SealWaitsForTheAbsentTimeoutAfterARollbackTooShortToDetect) {
  expect_seal_to_wait(12s, true, [](StoreCluster& cluster, const auto& old_image) {
    cluster.stores[0].disk.restore_image(old_image);
  });
}

TEST(Fault, NewStoreAtTheAddressOfADeadOneDoesNotVoteForIt) {
  StoreCluster cluster;
  const auto partition = cluster.isolate_store(2);
  cluster.run_for(2s);
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.kill_store(1);
  cluster.add_store("rack-1", "store-1");
  cluster.run_for(1500ms);
  cluster.kill_store(0);
  cluster.simulation.network.heal_partition(partition);
  const Future<> seal = cluster.start_seal(make_description(take_id, 20));
  cluster.run_for(10s);
  EXPECT_FALSE(seal.is_ready());
  cluster.start_store(0);
  cluster.run_for(1min);
  EXPECT_FALSE(seal.is_ready());
  cluster.stores[1].host = "store-4";
  cluster.start_store(1);
  cluster.wait_for(seal);
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Fault, FramesAcknowledgedByAWipedStoreAfterTheSealReachTheTake) {
  StoreCluster cluster;
  const TakeId take_id = save_without_third_store(cluster);
  cluster.wait_for(cluster.start_seal(make_description(take_id, 20)));
  const auto partition = cluster.isolate_store(1);
  cluster.stores[0].disk.wipe_contents();
  cluster.start_store(0);
  cluster.start_store(2);
  cluster.append_range(take_id, 20, 30, 1);
  EXPECT_FALSE(cluster.wait_until_saved(60s));
  cluster.simulation.network.heal_partition(partition);
  cluster.accept_loss(0);
  EXPECT_TRUE(cluster.wait_until_saved(20s));
  cluster.run_for(30s);
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Fault, SealKeepsFramesAcknowledgedByAStoreWipedBetweenTheTwoFences) {
  StoreCluster cluster(4);
  ASSERT_TRUE(cluster.wait_until_settled());
  simulator::Network& network = cluster.simulation.network;
  const MapPointer map = cluster.get_map();
  TakeId take_id = cluster.draw_take_id();
  while (std::ranges::count(get_holders(get_group(*map, take_id.room_id)),
                            find_store(*map, "store-3")) != 0) {
    take_id = cluster.draw_take_id();
  }
  cluster.append_range(take_id, 0, 20);
  ASSERT_TRUE(cluster.wait_until_saved());
  // Store 3 seals. Its fence reaches store 0 at once, store 1 late, and store 2 never.
  network.add_partition({"mixer-0"}, {"store-1"});
  const auto partition = network.add_partition({"store-3"}, {"store-2"});
  const auto delay = network.add_partition({"store-3"}, {"store-1"}, true);
  pb::SealRequest request;
  *request.mutable_description() = make_description(take_id, 30);
  const auto attempt = cluster.call_store<pb::Empty>(3, request, 8s);
  cluster.run_for(100ms);
  cluster.stores[0].disk.wipe_contents();
  cluster.start_store(0);
  cluster.run_for(2500ms);
  cluster.append_range(take_id, 20, 30);
  ASSERT_TRUE(cluster.wait_until_saved(1s));
  ASSERT_FALSE(attempt.is_ready());
  network.heal_partition(delay);
  cluster.run_for(1s);
  // Store 1 knows that the process which answered first has been replaced.
  ASSERT_FALSE(attempt.is_ready());
  network.heal_partition(partition);
  cluster.wait_for(cluster.start_seal(request.description(), 1));
  EXPECT_TRUE(cluster.verify_take(take_id));
  EXPECT_EQ(cluster.wait_for(cluster.get_client().get_manifest(take_id))->revision(), 1);
}

TEST(Fault, FramesSentAfterARollbackThatLostTheSealReachTheTake) {
  StoreCluster cluster;
  simulator::Network& network = cluster.simulation.network;
  const auto first_partition =
      network.add_partition({"store-2"}, {"store-0", "store-1", "mixer-0"});
  cluster.run_for(2s);
  auto old_image = cluster.stores[0].disk.copy_image();
  const TakeId take_id = cluster.record_takes(1, 20)[0];
  old_image["i"] = cluster.stores[0].disk.copy_image().at("i");  // Keeps the disk's generation.
  const auto second_partition = network.add_partition({"store-0"}, {"store-1"});
  cluster.stores[0].disk.restore_image(old_image);
  cluster.start_store(0);
  cluster.append_range(take_id, 20, 30, 1);
  cluster.run_for(10s);
  network.heal_partition(first_partition);
  network.heal_partition(second_partition);
  EXPECT_TRUE(cluster.wait_until_saved());
  cluster.run_for(30s);
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Fault, NewReplicaDoesNotAcknowledgePastAFenceItHasNotSeen) {
  StoreCluster cluster;
  simulator::Network& network = cluster.simulation.network;
  const auto partition = cluster.isolate_store(2);
  cluster.run_for(2s);
  const TakeId take_id = cluster.record_takes(1, 20)[0];
  cluster.kill_store(1);
  network.add_partition({"store-0", "store-1"}, {"store-2", "store-3", "mixer-0"});
  network.heal_partition(partition);
  cluster.run_for(20s);
  cluster.add_store("");
  cluster.run_for(5s);
  ASSERT_EQ(count_groups_per_store(*cluster.get_map())[3], kGroupCount);
  cluster.append_range(take_id, 20, 30);
  EXPECT_FALSE(cluster.wait_until_saved());
}

TEST(Fault, StoreWipedBetweenTheTwoAcknowledgementsFetchesTheChunkAgain) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    StoreCluster cluster(3, seed);
    simulator::Network& network = cluster.simulation.network;
    const TakeId take_id = cluster.draw_take_id();
    network.add_partition({"mixer-0"}, {"store-2"});
    // The append follows store 1's answer to the read of the capture fences. That answer is held
    // until the opposite direction is blocked, so only store 0 receives the append.
    const auto answer_delay = network.add_partition({"store-1"}, {"mixer-0"}, true);
    cluster.append_range(take_id, 0, 20);
    cluster.run_for(300ms);
    const auto append_delay = network.add_partition({"mixer-0"}, {"store-1"}, true);
    network.heal_partition(answer_delay);
    cluster.run_for(300ms);
    const std::map<FrameId, size_t> copy_counts = cluster.count_copies();
    ASSERT_EQ(copy_counts.size(), cluster.appended_frames.size());
    for (const auto& [frame, copy_count] : copy_counts) ASSERT_EQ(copy_count, 1);
    cluster.stores[0].disk.wipe_contents();
    cluster.start_store(0);
    cluster.run_for(3s);
    ASSERT_TRUE(cluster.count_copies().empty());
    ASSERT_TRUE(cluster.saved_frames.empty());
    network.heal_partition(append_delay);
    ASSERT_TRUE(cluster.wait_until_saved(1s));
    EXPECT_GE(cluster.get_copy_count_range().first, 2);
    ASSERT_TRUE(cluster.wait_until_settled());
    cluster.kill_store(1);
    cluster.wait_for(cluster.start_seal(make_description(take_id, 20), 1));
    EXPECT_TRUE(cluster.verify_take(take_id));
  }
}

TEST(Fault, StoreWipedBetweenTheTwoAnswersToAWriterStillGetsTheChunk) {
  StoreCluster cluster;
  simulator::Network& network = cluster.simulation.network;
  network.add_partition({"mixer-0"}, {"store-2"});
  const auto delay = network.add_partition({"mixer-0"}, {"store-1"});
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  // The chunk closes at a random phase, and its writer then reads the capture fences.
  cluster.run_for(1s);
  cluster.stores[0].disk.wipe_contents();
  cluster.start_store(0);
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.stores[0].service->is_ready());
  network.heal_partition(delay);
  // The first answer no longer counts, so the read is repeated when its third call times out.
  ASSERT_FALSE(cluster.wait_until_saved(1s));
  ASSERT_TRUE(cluster.wait_until_saved(2s));
  ASSERT_TRUE(cluster.wait_until_settled());
  cluster.kill_store(1);
  cluster.wait_for(cluster.start_seal(make_description(take_id, 20), 1));
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Fault, AcknowledgementFromBeforeAWipeDoesNotCountAfterTheComparison) {
  StoreCluster cluster;
  simulator::Network& network = cluster.simulation.network;
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  ASSERT_TRUE(cluster.wait_until_saved());
  network.add_partition({"client"}, {"store-2"});
  const auto delay = network.add_partition({"client"}, {"store-1"});
  auto state = make_take_message<pb::TakeState>(take_id);
  state.add_capture_fences()->set_number(1);
  simulator::Node node(cluster.simulation, "client");
  StoreTransport transport(node.get_environment());
  PlacementCache placement(transport.get_environment());
  cluster.run_for(1s);
  const QuorumCaller caller(transport, placement);
  const Future<Status> write = caller.write_state(state);
  cluster.run_for(100ms);
  network.add_partition({"store-0"}, {"client"});
  cluster.stores[0].disk.wipe_contents();
  cluster.start_store(0);
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.stores[0].service->is_ready());
  network.heal_partition(delay);
  EXPECT_FALSE(cluster.wait_for(write));
  node.process.kill();
}

TEST(Fault, AppendsAndFencesOfAnOldEpochAreRefused) {
  StoreCluster cluster;
  const uint64_t old_epoch = cluster.get_map()->groups(0).epoch() - 1;
  pb::AppendRequest append;
  append.add_chunks();
  append.add_group_epochs(old_epoch);
  EXPECT_EQ(cluster.wait_for(cluster.call_store<pb::AppendResponse>(0, append, 1s))->outcomes(0),
            pb::APPEND_WRONG_EPOCH);
  pb::FenceRequest fence;
  fence.set_group_epoch(old_epoch);
  EXPECT_TRUE(cluster.wait_for(cluster.call_store<pb::TakeStateResponse>(0, fence, 1s))
                  .has_error(ErrorCode::kConflict));
}

}  // namespace
}  // namespace cuckoo::store
