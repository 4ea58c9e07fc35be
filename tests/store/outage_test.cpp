// Saving while stores are slow, full, down or without power, or etcd is lost.

#include <gmock/gmock.h>

#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

using testing::HasSubstr;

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

Duration measure_max_save_latency(Duration sync_delay, Duration commit_delay) {
  StoreCluster cluster;
  cluster.stores[0].disk.set_sync_delay(sync_delay);
  cluster.simulation.etcd.set_commit_delay(commit_delay);
  const TakeId take_id = cluster.draw_take_id();
  for (uint32_t frame_index = 0; frame_index < 300; ++frame_index) {
    cluster.append_range(take_id, frame_index, frame_index + 1);
    cluster.run_for(kFrameDuration);
  }
  EXPECT_TRUE(cluster.wait_until_saved());
  Duration max_latency{};
  for (const auto& [frame, latency] : cluster.saved_frames)
    max_latency = std::max(max_latency, latency);
  return max_latency;
}

TEST(Fault, SlowEtcdBesideASlowStoreDelaysNoSave) {
  EXPECT_LT(measure_max_save_latency(0ms, 300ms), 220ms);
  EXPECT_LT(measure_max_save_latency(2s, 300ms), 220ms);
}

TEST(Fault, OutageOfEtcdBesideADeadStoreDelaysNoSave) {
  StoreCluster cluster;
  cluster.kill_store(0);
  cluster.simulation.etcd.kill_all_members();
  const TakeId take_id = cluster.draw_take_id();
  for (uint32_t frame_index = 0; frame_index < 500; ++frame_index) {
    cluster.append_range(take_id, frame_index, frame_index + 1);
    cluster.run_for(kFrameDuration);
  }
  ASSERT_TRUE(cluster.wait_until_saved());
  for (const auto& [frame, latency] : cluster.saved_frames)
    ASSERT_LT(latency, 220ms) << "frame " << frame.frame_index;
}

TEST(Fault, ASealThatFailsOnACutOffStoreIsRetriedOnAnother) {
  size_t retry_count = 0;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    StoreCluster cluster(3, seed);
    const TakeId take_id{seed, 1};
    cluster.append_range(take_id, 0, 20);
    ASSERT_TRUE(cluster.wait_until_saved());
    const auto get_host = [&](size_t index) {
      return cluster.stores[index].node->process.get_host();
    };
    cluster.simulation.network.add_partition({get_host(0)}, {get_host(1), get_host(2)});
    const pb::TakeDescription description = make_description(take_id, 20);
    if (cluster.wait_for(cluster.get_writer().seal_take(description))) continue;
    ++retry_count;
    EXPECT_TRUE(cluster.wait_for(cluster.get_writer().seal_take(description))) << "seed " << seed;
  }
  EXPECT_GT(retry_count, 0);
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

/// Returns the open take that was saved just before.
TakeId cut_power(StoreCluster& cluster) {
  const TakeId take_id = cluster.draw_take_id();
  cluster.run_for(1s);
  cluster.append_range(take_id, 0, 20);
  EXPECT_TRUE(cluster.wait_until_saved());
  for (size_t index = 0; index < 3; ++index) cluster.kill_store(index);
  return take_id;
}

TEST(Fault, PowerLossOnAllStoresLosesNothingEvenIfOneMustBeReplaced) {
  StoreCluster cluster;
  const TakeId take_id = cut_power(cluster);
  for (const size_t index : {0, 1}) cluster.start_store(index);
  const Future<> seal = cluster.start_seal(make_description(take_id, 20));
  cluster.run_for(30s);
  EXPECT_FALSE(seal.is_ready());
  cluster.stores[2].disk.wipe_contents();
  cluster.start_store(2);
  cluster.accept_loss(2);
  cluster.run_for(10s);
  EXPECT_TRUE(seal.is_ready());
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Fault, PowerLossExposesAcknowledgementBeforeSync) {
  StoreCluster cluster;
  for (StoreCluster::Store& store : cluster.stores) store.disk.plant_early_acknowledgement();
  const TakeId take_id = cut_power(cluster);
  for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
  const Future<> seal = cluster.start_seal(make_description(take_id, 20));
  cluster.run_for(30s);
  // Their reports in etcd show that the disks have lost synced writes.
  EXPECT_FALSE(seal.is_ready());
  cluster.options.accepts_data_loss = true;
  for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
  cluster.wait_for(seal);
  EXPECT_THAT(cluster.verify_take(take_id).message(), HasSubstr("is missing"));
}

TEST(Fault, SavingAndReadingContinueWithoutEtcdAcrossRestartsOfOneStoreAtATime) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(3);
  cluster.simulation.etcd.kill_all_members();
  for (size_t index = 0; index < 3; ++index) {
    cluster.start_store(index);
    cluster.append_range(cluster.draw_take_id(), 0, 20);
    EXPECT_TRUE(cluster.wait_until_saved(3s));
    EXPECT_TRUE(cluster.verify_takes(take_ids));
    cluster.run_for(1s);
  }
}

TEST(Fault, SavingAndReadingWaitForEtcdAfterARestartOfAllStores) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(3);
  cluster.simulation.etcd.kill_all_members();
  for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
  cluster.append_range(cluster.draw_take_id(), 0, 20);
  EXPECT_FALSE(cluster.wait_until_saved(20s));
  EXPECT_TRUE(cluster.read_take(take_ids[0]).has_error(ErrorCode::kUnavailable));
  cluster.simulation.etcd.restart_all_members();
  EXPECT_TRUE(cluster.wait_until_saved(15s));
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

TEST(Fault, LossOfEtcdKeepsFinishedTakesAndRecoversOpenOnes) {
  StoreCluster cluster(5);
  const std::vector<TakeId> take_ids = cluster.record_takes(20);
  const TakeId open_id = cluster.draw_take_id();
  cluster.append_range(open_id, 100, 150);
  ASSERT_TRUE(cluster.wait_until_saved());
  pb::PlacementMap expected_map = *cluster.get_map();
  cluster.replace_etcd();
  for (size_t index = 0; index < 5; ++index) cluster.start_store(index);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.accept_losses(), 5);
  cluster.run_for(70s);
  expected_map.set_incarnation(2);
  EXPECT_GT(cluster.get_map()->version(), expected_map.version());
  expected_map.set_version(cluster.get_map()->version());
  EXPECT_EQ(cluster.get_map()->DebugString(), expected_map.DebugString());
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
  cluster.replace_etcd();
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

TEST(Fault, TakeThatBeganWithoutStoresReachesOneThatReturnsWithoutAQuorum) {
  StoreCluster cluster;
  cluster.kill_store(0);
  cluster.kill_store(1);
  const auto isolation = cluster.isolate_store(2);
  cluster.run_for(3s);
  const TakeId take_id = cluster.draw_take_id();
  cluster.get_writer().save_description(make_description(take_id, 20));
  cluster.run_for(3s);
  cluster.simulation.network.heal_partition(isolation);
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.get_writer().has_unsaved_description(take_id.room_id));

  cluster.get_writer().release_room(take_id.room_id);
  cluster.start_store(0);
  cluster.start_store(1);
  cluster.run_for(90s);
  const auto manifest = cluster.wait_for(cluster.get_client().get_manifest(take_id));
  ASSERT_TRUE(manifest);
  EXPECT_EQ(manifest->description().participants_size(), 2);
  EXPECT_TRUE(cluster.upload_range(take_id, 0, 20));
}

}  // namespace
}  // namespace cuckoo::store
