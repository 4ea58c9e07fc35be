// One scripted fault at a time.

#include <gmock/gmock.h>

#include "protocol/mixer_rpc.pb.h"
#include "store/replica.pb.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

using testing::HasSubstr;

/// Saves an open take on stores 0 and 1 only. Store 2 is left down.
TakeId save_without_third_store(StoreCluster& cluster) {
  cluster.kill_store(2);
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  EXPECT_TRUE(cluster.wait_until_saved());
  return take_id;
}

/// Damages store 0, which shares its only copies with store 1, while store 1 is frozen.
void expect_seal_to_wait(
    Duration frozen_duration,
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
  cluster.wait_for(seal);
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Fault, SealWaitsForTheOnlyIntactCopyAfterAWipe) {
  expect_seal_to_wait(
      2min, [](StoreCluster& cluster, const auto&) { cluster.stores[0].disk.wipe_contents(); });
}

TEST(Fault, SealWaitsForTheOnlyIntactCopyAfterABitFlip) {
  expect_seal_to_wait(2min, [](StoreCluster& cluster, const auto&) {
    cluster.stores[0].disk.flip_bits(cluster.get_random(), 1);
  });
}

TEST(Fault, SealWaitsForTheOnlyIntactCopyAfterARollback) {
  expect_seal_to_wait(2min, [](StoreCluster& cluster, const auto& old_image) {
    cluster.run_for(3s);
    cluster.stores[0].disk.restore_image(old_image);
  });
}

TEST(Fault, SealWaitsForTheAbsentTimeoutAfterARollbackTooShortToDetect) {
  expect_seal_to_wait(12s, [](StoreCluster& cluster, const auto& old_image) {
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
  cluster.wait_for(seal);
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Fault, WipedStoreDoesNotAcknowledgePastAForgottenFence) {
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
  EXPECT_FALSE(cluster.wait_until_saved(20s));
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
  ASSERT_TRUE(attempt.is_ready());
  network.heal_partition(partition);
  cluster.wait_for(cluster.start_seal(request.description(), 1));
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Fault, StoreDoesNotAcknowledgePastAFenceLostInARollbackTooShortToDetect) {
  StoreCluster cluster;
  cluster.simulation.network.add_partition({"store-2"}, {"store-0", "store-1", "mixer-0"});
  cluster.run_for(2s);
  auto old_image = cluster.stores[0].disk.copy_image();
  const TakeId take_id = cluster.record_takes(1, 20)[0];
  old_image["i"] = cluster.stores[0].disk.copy_image().at("i");  // Keeps the disk's generation.
  cluster.simulation.network.add_partition({"store-0"}, {"store-1"});
  cluster.stores[0].disk.restore_image(old_image);
  cluster.start_store(0);
  cluster.append_range(take_id, 20, 30, 1);
  EXPECT_FALSE(cluster.wait_until_saved(10s));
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
  StoreCluster cluster;
  simulator::Network& network = cluster.simulation.network;
  network.add_partition({"mixer-0"}, {"store-2"});
  const auto delay = network.add_partition({"mixer-0"}, {"store-1"});
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  cluster.run_for(300ms);
  cluster.stores[0].disk.wipe_contents();
  cluster.start_store(0);
  cluster.run_for(3s);
  network.heal_partition(delay);
  ASSERT_TRUE(cluster.wait_until_saved(1s));
  ASSERT_TRUE(cluster.wait_until_settled());
  cluster.kill_store(1);
  cluster.wait_for(cluster.start_seal(make_description(take_id, 20), 1));
  EXPECT_TRUE(cluster.verify_take(take_id));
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

TEST(Fault, OneSlowFrozenOrDeadStoreDelaysNeitherSavesNorSeals) {
  for (size_t fault_index = 0; fault_index < 3; ++fault_index) {
    StoreCluster cluster;
    if (fault_index == 0) cluster.stores[0].disk.set_sync_delay(2s);
    if (fault_index == 1) cluster.stores[0].node->process.pause();
    if (fault_index == 2) cluster.kill_store(0);
    const TakeId take_id = cluster.draw_take_id();
    for (uint32_t frame_index = 0; frame_index < 300; ++frame_index) {
      cluster.append_range(take_id, frame_index, frame_index + 1);
      cluster.run_for(kFrameDuration);
      ASSERT_EQ(cluster.get_writer().get_refusal_reason(), "");
    }
    ASSERT_TRUE(cluster.wait_until_saved());
    for (const auto& [frame, latency] : cluster.saved_frames) ASSERT_LT(latency, 220ms);
    const Future<> seal = cluster.start_seal(make_description(take_id, 300));
    cluster.run_for(100ms);
    EXPECT_TRUE(seal.is_ready());
    EXPECT_TRUE(cluster.verify_take(take_id));
  }
}

/// Applies `set_fault(index, true)` to all stores for 120 s while a room sings.
void expect_backlog_to_clear(std::string_view refusal_reason, bool is_writable,
                             const std::function<void(StoreCluster&, size_t, bool)>& set_fault) {
  StoreCluster cluster;
  for (size_t index = 0; index < 3; ++index) set_fault(cluster, index, true);
  const TakeId take_id = cluster.draw_take_id();
  for (uint32_t frame_index = 0; frame_index < 6000; frame_index += 100) {
    cluster.append_range(take_id, frame_index, frame_index + 100);
    cluster.run_for(2s);
    ASSERT_EQ(cluster.get_writer().is_writable(take_id.room_id), is_writable);
  }
  EXPECT_THAT(cluster.get_writer(1).get_refusal_reason(), HasSubstr(refusal_reason));
  EXPECT_EQ(cluster.saved_frames.empty(), !is_writable);
  for (size_t index = 0; index < 3; ++index) set_fault(cluster, index, false);
  ASSERT_TRUE(cluster.wait_until_saved(5s));
  cluster.wait_for(cluster.start_seal(make_description(take_id, 6000)));
  EXPECT_TRUE(cluster.verify_take(take_id));
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_writer().get_refusal_reason(), "");
}

TEST(Fault, AllStoresSlow) {
  expect_backlog_to_clear("slow", true, [](StoreCluster& cluster, size_t index, bool is_on) {
    cluster.stores[index].disk.set_sync_delay(is_on ? 500ms : 0ms);
  });
}

TEST(Fault, StalledDisksMoveGroupsOnlyIfMostDisksWork) {
  for (const size_t stalled_count : {1, 4}) {
    StoreCluster cluster(5);
    ASSERT_TRUE(cluster.wait_until_settled());
    const uint64_t initial_version = cluster.get_map()->version();
    for (size_t index = 1; index <= stalled_count; ++index) {
      cluster.stores[index].disk.set_sync_delay(18s + index * 1s);
    }
    cluster.run_for(30s);
    EXPECT_EQ(cluster.get_map()->version() == initial_version, stalled_count == 4);
  }
}

TEST(Fault, WindowThatTimedOutIsNotResentAtOnce) {
  StoreCluster cluster;
  const auto count_failed_attempts = [&] {
    Metrics metrics;
    cluster.get_writer().collect_metrics(metrics);
    return std::ranges::find(metrics, "cuckoo_writer_failed_attempts_total", &Metric::name)->value;
  };
  for (StoreCluster::Store& store : cluster.stores) store.disk.set_sync_delay(6s);
  for (int index = 0; index < 100; ++index) cluster.append_range(cluster.draw_take_id(), 0, 200);
  cluster.run_for(6s);
  const double chunk_count = count_failed_attempts();
  ASSERT_GE(chunk_count, 100);
  cluster.run_for(60s);
  EXPECT_LT(count_failed_attempts(), 2 * chunk_count);
  for (StoreCluster::Store& store : cluster.stores) store.disk.set_sync_delay(0s);
  EXPECT_TRUE(cluster.wait_until_saved(10s));
}

TEST(Fault, AllStoresFull) {
  expect_backlog_to_clear("too few", false, [](StoreCluster& cluster, size_t index, bool is_on) {
    cluster.stores[index].disk.set_full(is_on);
  });
}

TEST(Fault, AllStoresDown) {
  expect_backlog_to_clear("too few", false, [](StoreCluster& cluster, size_t index, bool is_on) {
    is_on ? cluster.kill_store(index) : cluster.start_store(index);
  });
}

testing::AssertionResult verify_after_power_loss(StoreCluster& cluster, size_t restarted_count) {
  const TakeId take_id = cluster.draw_take_id();
  cluster.run_for(1s);
  cluster.append_range(take_id, 0, 20);
  EXPECT_TRUE(cluster.wait_until_saved());
  cluster.kill_store(2);
  for (size_t index = 0; index < restarted_count; ++index) cluster.start_store(index);
  const Future<> seal = cluster.start_seal(make_description(take_id, 20));
  cluster.run_for(30s);
  EXPECT_TRUE(seal.is_ready());
  return cluster.verify_take(take_id);
}

TEST(Fault, PowerLossOnAllStoresLosesNothingEvenIfOneStaysDown) {
  StoreCluster cluster;
  EXPECT_TRUE(verify_after_power_loss(cluster, 2));
}

TEST(Fault, PowerLossExposesAcknowledgementBeforeSync) {
  StoreCluster cluster;
  for (StoreCluster::Store& store : cluster.stores) store.disk.plant_early_acknowledgement();
  EXPECT_THAT(verify_after_power_loss(cluster, 3).message(), HasSubstr("is missing"));
}

TEST(Fault, SavingAndReadingContinueWithoutEtcdAcrossRestarts) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(3);
  cluster.simulation.etcd.kill_all_members();
  for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
  cluster.append_range(cluster.draw_take_id(), 0, 20);
  EXPECT_TRUE(cluster.wait_until_saved(3s));
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

TEST(Fault, LossOfEtcdKeepsFinishedTakesAndRecoversOpenOnes) {
  StoreCluster cluster(5);
  const std::vector<TakeId> take_ids = cluster.record_takes(20);
  const TakeId open_id = cluster.draw_take_id();
  cluster.append_range(open_id, 100, 150);
  ASSERT_TRUE(cluster.wait_until_saved());
  const std::string expected_map = cluster.get_map()->DebugString();
  cluster.simulation.etcd.lose_all_data();
  for (size_t index = 0; index < 5; ++index) cluster.start_store(index);
  cluster.run_for(70s);
  EXPECT_EQ(cluster.get_map()->DebugString(), expected_map);
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  ASSERT_TRUE(cluster.verify_take(open_id));
  const auto manifest = cluster.wait_for(cluster.get_client().get_manifest(open_id));
  EXPECT_TRUE(manifest->is_recovered());
  EXPECT_EQ(manifest->description().segments(0).start_frame_index(), 100);
  EXPECT_EQ(manifest->description().segments(1).start_tick(), 50);
  const auto page = cluster.wait_for(cluster.get_client().list_user_takes("user-2", "", 100));
  ASSERT_EQ(page->manifests.size(), take_ids.size() + 1);
  EXPECT_EQ(page->manifests[0].description().room_id(), open_id.room_id);
}

TEST(Fault, RecoveredTakeSpansAllFramesOfAFragmentedStem) {
  StoreCluster cluster;
  const TakeId take_id = cluster.draw_take_id();
  for (uint32_t index = 1; index < 25'000; index += 2) cluster.append_frame({take_id, 1, 1, index});
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.simulation.etcd.lose_all_data();
  cluster.run_for(70s);
  const auto manifest = cluster.wait_for(cluster.get_client().get_manifest(take_id));
  EXPECT_EQ(manifest->description().segments(1).left_frame_index(), 25'000);
}

TEST(Fault, IdleTakeOfALiveRoomStaysOpen) {
  StoreCluster cluster;
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 10);
  cluster.run_for(3min);
  cluster.append_range(take_id, 10, 20);
  EXPECT_TRUE(cluster.wait_until_saved());
}

TEST(Fault, ScrubberRepairsFlippedBitsAndTruncation) {
  StoreCluster cluster(3, 1, {.scrub_interval = 10s});
  cluster.record_takes(20, 600);
  cluster.append_range(cluster.draw_take_id(), 0, 20);
  cluster.run_for(1s);
  cluster.stores[0].disk.flip_bits(cluster.get_random(), 30);
  cluster.stores[0].disk.truncate_blobs(100'000);
  ASSERT_FALSE(cluster.has_three_copies());
  cluster.run_for(15s);
  EXPECT_TRUE(cluster.has_three_copies());
}

TEST(Fault, ReadFailsClearlyWithTooFewIntactReplicas) {
  StoreCluster cluster;
  const TakeId take_id = cluster.record_takes(1, 1500)[0];
  cluster.run_for(1s);
  for (StoreCluster::Store& store : cluster.stores) {
    SeededRandom same_bit(1);
    store.disk.flip_bits(same_bit, 1);
  }
  EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kDataLoss));
  cluster.kill_store(0);
  cluster.kill_store(1);
  EXPECT_THAT(cluster.read_take(take_id).error().message, HasSubstr("too few intact replicas"));
}

TEST(Fault, EveryDiskCanBeLostInTurn) {
  StoreCluster cluster;
  std::vector<TakeId> take_ids = cluster.record_takes(600, 2);
  cluster.append_range(take_ids.emplace_back(cluster.draw_take_id()), 0, 20);
  ASSERT_TRUE(cluster.wait_until_saved());
  for (size_t index = 0; index < 3; ++index) {
    cluster.stores[index].disk.wipe_contents();
    if (index != 0) cluster.start_store(index);
    ASSERT_TRUE(cluster.wait_until_settled(20s));
    EXPECT_TRUE(cluster.has_three_copies());
  }
  cluster.wait_for(cluster.start_seal(make_description(take_ids.back(), 20)));
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

TEST(Fault, StatusOfAWipedStoreIsActiveOnlyOnceItIsRebuilt) {
  StoreCluster cluster;
  cluster.record_takes(5);
  cluster.stores[0].disk.wipe_contents();
  cluster.start_store(0);
  const auto is_active = [&] {
    const pb::StoreStatus status =
        cluster.wait_for(cluster.get_client().get_store_statuses())->at(0);
    return status.state() == pb::STORE_STATE_ACTIVE &&
           status.node_incarnation() == cluster.stores[0].directory->get_self().incarnation();
  };
  for (int poll_count = 0; !is_active(); ++poll_count) {
    ASSERT_LT(poll_count, 1000);
    cluster.run_for(10ms);
  }
  EXPECT_TRUE(cluster.has_three_copies());
}

TEST(Fault, StoreThatReachesOnlyEtcdIsAbsentUntilItsLinksReturn) {
  StoreCluster cluster;
  cluster.start_store(2);
  const auto partition =
      cluster.simulation.network.add_partition({"store-0"}, {"store-1", "store-2", "mixer-0"});
  const Time start_time = cluster.simulation.world.get_true_time();
  EXPECT_TRUE(cluster.verify_takes(cluster.record_takes(1)));
  EXPECT_LT(cluster.simulation.world.get_true_time() - start_time, 30s);
  EXPECT_EQ(cluster.get_store_state(0), pb::STORE_STATE_ABSENT);
  cluster.simulation.network.heal_partition(partition);
  EXPECT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(cluster.has_three_copies());
}

TEST(Fault, WipedStoreSavesNewFramesWhileItStillCopiesOldOnes) {
  StoreCluster cluster(3, 1, {.repair_bytes_per_second = 100});
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 500);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.stores[0].disk.wipe_contents();
  cluster.start_store(0);
  cluster.run_for(2s);
  cluster.kill_store(1);
  cluster.append_range(take_id, 500, 510);
  EXPECT_TRUE(cluster.wait_until_saved(1s));
}

TEST(Fault, DeadStoresAreReplacedAndThenForgotten) {
  StoreCluster cluster(6, 1, {.lost_timeout = 1min}, 2);
  const std::vector<TakeId> take_ids = cluster.record_takes(50);
  cluster.kill_store(0);
  cluster.kill_store(1);  // The same rack.
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  ASSERT_TRUE(cluster.wait_until_settled(40s));
  EXPECT_TRUE(cluster.has_three_copies());
  cluster.kill_store(2);
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  cluster.run_for(80s);
  EXPECT_TRUE(cluster.has_three_copies());
  EXPECT_EQ(cluster.get_map()->stores_size(), 3);
}

TEST(Fault, AllStoresCanBeReplacedByAddingAndDraining) {
  StoreCluster cluster;
  const auto drain_store = [&](const std::string& id) {
    return cluster.wait_for(cluster.get_client().drain_store(id));
  };
  const std::vector<TakeId> take_ids = cluster.record_takes(50);
  EXPECT_TRUE(drain_store("store-0").has_error(ErrorCode::kConflict));
  EXPECT_TRUE(drain_store("mixer-0").has_error(ErrorCode::kNotFound));
  for (size_t index = 0; index < 3; ++index) cluster.add_store("");
  cluster.run_for(3s);
  for (size_t index = 0; index < 3; ++index) ASSERT_TRUE(drain_store(cluster.stores[index].id));
  ASSERT_TRUE(cluster.wait_until_settled());
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(cluster.get_store_state(index), pb::STORE_STATE_DRAINED);
    cluster.kill_store(index);
  }
  EXPECT_TRUE(cluster.has_three_copies());
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

TEST(Fault, DrainCompletesWhenCopyingATakeOutlastsTheCallTimeout) {
  StoreCluster cluster(4, 1, {.repair_bytes_per_second = 10e3});
  cluster.record_takes(4, 1500);
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().drain_store("store-0")));
  EXPECT_TRUE(cluster.wait_until_settled(5min));
  EXPECT_TRUE(cluster.has_three_copies());
}

TEST(Fault, OperatorCanRebuildFromTheLastReplica) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(10);
  cluster.run_for(1s);
  cluster.kill_store(0);
  cluster.kill_store(1);
  cluster.run_for(30s);
  for (const char* id : {"store-0", "store-1"}) {
    EXPECT_FALSE(cluster.read_take(take_ids[0]));
    ASSERT_TRUE(cluster.wait_for(cluster.get_client().drain_store(id)));
  }
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  cluster.add_store("");
  cluster.add_store("");
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(cluster.has_three_copies());
}

}  // namespace
}  // namespace cuckoo::store
