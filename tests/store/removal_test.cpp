// Deletion, retention and user erasure.

#include "protocol/mixer_rpc.pb.h"
#include "store/client/take_state.h"
#include "store/replica/take_table.h"
#include "tests/store/remaining_copies.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

bool is_on_any_disk(const StoreCluster& cluster, std::string_view text) {
  return std::ranges::any_of(cluster.stores, [&](const StoreCluster::Store& store) {
    return std::ranges::any_of(store.disk.copy_image(), [&](const auto& entry) {
      return (entry.first + entry.second.bytes).find(text) != std::string::npos;
    });
  });
}

/// Runs `remove` while store 0 is down, then brings that store back with the removed data.
void remove_while_store_is_down(StoreCluster& cluster, const std::function<void()>& remove) {
  cluster.run_for(1s);
  cluster.kill_store(0);
  remove();
  cluster.start_store(0);
}

TEST(Removal, DeletedTakeLeavesEveryDiskAndDoesNotReturnFromAnOldCopy) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(2);
  cluster.run_for(1s);
  const auto old_image = cluster.stores[1].disk.copy_image();
  const auto delete_take = [&] {
    EXPECT_TRUE(cluster.wait_for(cluster.get_client().delete_take(take_ids[0])));
  };
  remove_while_store_is_down(cluster, delete_take);
  cluster.stores[1].disk.restore_image(old_image);
  cluster.start_store(1);
  cluster.accept_loss(1);
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.read_take(take_ids[0]).has_error(ErrorCode::kNotFound));
  cluster.wait_for(cluster.start_seal(make_description(take_ids[0], 20)));
  ASSERT_TRUE(cluster.wait_until_settled());

  EXPECT_TRUE(cluster.read_take(take_ids[0]).has_error(ErrorCode::kNotFound));
  EXPECT_FALSE(is_on_any_disk(cluster, format_take_id(take_ids[0])));
  EXPECT_TRUE(is_on_any_disk(cluster, format_take_id(take_ids[1])));
  EXPECT_EQ(
      cluster.wait_for(cluster.get_client().list_user_takes("user-1", "", 10))->manifests.size(),
      1);
  delete_take();
}

TEST(Removal, ErasedUserLeavesEveryDiskAndOtherUsersKeepTheirStems) {
  StoreCluster cluster(4);
  StoreClient& client = cluster.get_client();
  const std::vector<TakeId> take_ids = cluster.record_takes(kMaxTakesPerPage + 5, 3);
  const auto before = cluster.wait_for(client.get_manifest(take_ids[0]));
  remove_while_store_is_down(cluster, [&] {
    EXPECT_EQ(cluster.wait_for(client.erase_user("user-1"))->erased_take_count, take_ids.size());
  });
  const auto is_erased = [](const FrameId& frame) { return frame.member_id == 1; };
  std::erase_if(cluster.appended_frames, is_erased);
  std::erase_if(cluster.saved_frames, [&](const auto& entry) { return is_erased(entry.first); });
  EXPECT_TRUE(cluster.verify_takes(take_ids));

  const auto after = cluster.wait_for(client.get_manifest(take_ids[0]));
  EXPECT_EQ(after->revision(), before->revision());
  EXPECT_EQ(after->erased_member_ids_size(), 1);
  EXPECT_EQ(after->stems(0).sha256(), before->stems(1).sha256());
  EXPECT_TRUE(
      cluster.wait_for(client.read_stem(take_ids[0], 1, {})).has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(cluster.wait_for(client.list_user_takes("user-1", "", 10))->manifests.empty());
  EXPECT_EQ(cluster.wait_for(client.erase_user("user-1"))->erased_take_count, 0);

  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_EQ(cluster.count_copies().size(), cluster.saved_frames.size());
  EXPECT_TRUE(cluster.has_three_copies());
  EXPECT_FALSE(is_on_any_disk(cluster, "name-1"));
  EXPECT_FALSE(is_on_any_disk(cluster, "user-1"));
  EXPECT_TRUE(is_on_any_disk(cluster, "name-2"));
}

TEST(Removal, ErasureReachesATakeThatWasOpenWhenEtcdWasLost) {
  StoreCluster cluster;
  StoreClient& client = cluster.get_client();
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  ASSERT_TRUE(cluster.wait_until_saved());
  const FrameId late_member_frame{take_id, 3, 1, 19};
  cluster.append_frame(late_member_frame, 1);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.replace_etcd();
  cluster.run_for(10s);
  EXPECT_TRUE(has_copy(cluster.wait_for(client.erase_user("user-3")), CopyLocation::kOpenTake));
  EXPECT_FALSE(has_copy(cluster.wait_for(client.erase_user("user-4")), CopyLocation::kOpenTake));

  cluster.run_for(60s);
  const auto erasure = cluster.wait_for(client.erase_user("user-3"));
  EXPECT_EQ(erasure->erased_take_count, 1);
  EXPECT_FALSE(has_copy(erasure, CopyLocation::kOpenTake));
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_FALSE(is_on_any_disk(cluster, make_payload(late_member_frame)));
  EXPECT_EQ(cluster.read_take(take_id)->size(), 40);
}

TEST(Removal, ErasureReachesAStemThatTheDescriptionOmits) {
  StoreCluster cluster;
  const FrameId frame{cluster.draw_take_id(), 3, 1, 0};
  cluster.append_frame(frame);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.wait_for(cluster.start_seal(make_description(frame.take_id, 1)));
  EXPECT_EQ(cluster.wait_for(cluster.get_client().erase_user("user-3"))->erased_take_count, 1);
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_FALSE(is_on_any_disk(cluster, make_payload(frame)));
}

TEST(Removal, ErasureThatArrivesBeforeTheManifestIsApplied) {
  StoreCluster cluster;
  const FrameId frame{cluster.draw_take_id(), 1, 1, 0};
  cluster.append_frame(frame);
  ASSERT_TRUE(cluster.wait_until_saved());
  pb::MergeStateRequest request;
  *request.mutable_state() = make_take_message<pb::TakeState>(frame.take_id);
  request.mutable_state()->add_erased_member_ids(frame.member_id);
  request.set_group_epoch(get_group(*cluster.get_map(), frame.take_id.room_id).epoch());
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(cluster.wait_for(cluster.call_store<pb::Empty>(index, request, 1s)));
  }
  cluster.wait_for(cluster.start_seal(make_description(frame.take_id, 1)));
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_FALSE(is_on_any_disk(cluster, make_payload(frame)));
}

TEST(Removal, QuarantinedFilesAreReportedUntilTheRebuildDeletesThem) {
  StoreCluster cluster(3, 1, {.repair_bytes_per_second = 10e3});
  StoreClient& client = cluster.get_client();
  cluster.record_takes(60, 200);
  cluster.stores[0].disk.quarantine_contents();
  cluster.run_for(10s);
  EXPECT_EQ(list_damaged_store_ids(cluster.wait_for(client.erase_user("user-3"))),
            std::vector<std::string>{"store-0"});
  ASSERT_TRUE(cluster.simulation.world.run_until(
      [&] { return !cluster.stores[0].disk.has_quarantined_files(); }, 5min));
  EXPECT_TRUE(cluster.has_three_copies());
  cluster.run_for(2s);
  EXPECT_TRUE(list_damaged_store_ids(cluster.wait_for(client.erase_user("user-3"))).empty());
}

TEST(Removal, QuarantinedFilesThatMayHoldTheLastCopyAreKeptAndReported) {
  StoreCluster cluster;
  cluster.record_takes(1);
  cluster.stores[0].disk.quarantine_contents();
  cluster.stores[1].disk.wipe_contents();
  cluster.start_store(1);
  for (const size_t index : {0, 1}) cluster.accept_loss(index);
  cluster.run_for(1min);
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_EQ(list_damaged_store_ids(cluster.wait_for(cluster.get_client().erase_user("user-1"))),
            std::vector<std::string>{"store-0"});
}

TEST(Removal, QuarantinedFilesAreKeptOnlyIfAChunkWasLostAfterTheQuarantine) {
  for (const std::string_view seal_time : {"never", "before", "during the rebuild"}) {
    StoreCluster cluster;
    cluster.run_for(1min);
    cluster.kill_store(2);
    const TakeId take_id = cluster.draw_take_id();
    cluster.append_range(take_id, 0, 20);
    ASSERT_TRUE(cluster.wait_until_saved());
    ASSERT_TRUE(cluster.stores[1].disk.truncate_blobs(1));
    // The seal then lists the chunk as lost.
    if (seal_time == "before") {
      ASSERT_TRUE(cluster.stores[0].disk.truncate_blobs(1));
    }
    cluster.run_for(6s);
    if (seal_time != "before") cluster.stores[0].disk.set_read_errors(true);
    cluster.start_store(2);
    const auto seal = [&] { cluster.wait_for(cluster.start_seal(make_description(take_id, 20))); };
    if (seal_time == "before") seal();
    cluster.run_for(20s);
    cluster.stores[0].disk.quarantine_contents();
    cluster.stores[0].disk.set_read_errors(false);
    // Store 2 cannot verify itself while store 0 fails to read the chunk.
    if (seal_time != "before") cluster.accept_loss(0);
    if (seal_time == "during the rebuild") seal();
    cluster.run_for(30s);
    cluster.start_store(0);
    cluster.run_for(30s);
    EXPECT_EQ(cluster.stores[0].disk.has_quarantined_files(), seal_time != "before") << seal_time;
  }
}

TEST(Removal, SealThatCannotSearchQuarantinedFilesMakesTheirStoreKeepThem) {
  StoreCluster cluster;
  const TakeId take_id = cluster.draw_take_id();
  cluster.simulation.network.add_partition({"mixer-0"}, {"store-2"});
  cluster.append_range(take_id, 0, 20);
  ASSERT_TRUE(cluster.wait_until_saved());
  ASSERT_TRUE(cluster.stores[1].disk.truncate_blobs(1));
  // Store 0 compares itself only after the seal, so the manifest alone shows it the loss.
  cluster.stores[0].disk.quarantine_contents();
  cluster.stores[0].disk.set_full(true);
  cluster.run_for(1s);
  const Future<> seal = cluster.start_seal(make_description(take_id, 20), 1);
  cluster.run_for(20s);
  cluster.stores[0].disk.set_full(false);
  cluster.wait_for(seal);
  cluster.run_for(30s);
  EXPECT_TRUE(cluster.stores[0].disk.has_quarantined_files());
}

TEST(Removal, QuarantinedFilesAreKeptIfARolledBackPeerHasLostTheOtherCopy) {
  StoreCluster cluster;
  cluster.kill_store(2);
  cluster.simulation.etcd.kill_all_members();
  cluster.simulation.network.add_partition({"store-1"}, {"mixer-1", "client"});
  const auto partition = cluster.simulation.network.add_partition({"store-1"}, {"store-0"});
  cluster.run_for(2s);
  const auto old_image = cluster.stores[1].disk.copy_image();
  cluster.append_range(cluster.draw_take_id(), 0, 20);
  ASSERT_TRUE(cluster.wait_until_saved());
  // No node is left that could reveal the rollback.
  cluster.simulation.network.add_partition({"store-1"}, {"mixer-0"});
  cluster.kill_store(1);
  cluster.stores[1].disk.restore_image(old_image);
  cluster.stores[0].disk.quarantine_contents();
  cluster.simulation.network.heal_partition(partition);
  for (const size_t index : {1, 2}) cluster.start_store(index);
  cluster.simulation.etcd.restart_all_members();
  cluster.accept_loss(0);
  cluster.run_for(1min);
  ASSERT_TRUE(cluster.stores[0].service->is_ready());
  EXPECT_TRUE(cluster.stores[0].disk.has_quarantined_files());
}

TEST(Removal, LaterComparisonOfTheSameProcessDeletesNoQuarantinedFiles) {
  StoreCluster cluster;
  cluster.record_takes(1);
  cluster.stores[0].disk.quarantine_contents();
  cluster.start_store(1);
  cluster.accept_loss(0);
  ASSERT_TRUE(cluster.wait_until_settled());
  ASSERT_TRUE(cluster.stores[0].disk.has_quarantined_files());
  // A second process under its id makes store 0 compare itself again, now with verified peers.
  cluster.stores.push_back({"store-0", "rack-0", "store-3"});
  cluster.start_store(3);
  cluster.run_for(2s);
  cluster.kill_store(3);
  cluster.run_for(1min);
  ASSERT_TRUE(cluster.stores[0].service->is_ready());
  EXPECT_TRUE(cluster.stores[0].disk.has_quarantined_files());
}

TEST(Removal, RestartKeepsQuarantinedFilesOnlyBeforeTheComparisonWithVerifiedPeers) {
  for (const size_t restarted_index : {0, 1}) {
    for (const Duration delay : {1ms, 600ms, 10000ms}) {
      StoreCluster cluster(3, 1, {.repair_bytes_per_second = 10e3});
      cluster.record_takes(30, 200);
      cluster.run_for(10s);
      cluster.stores[0].disk.quarantine_contents();
      cluster.run_for(delay);
      ASSERT_TRUE(cluster.stores[0].disk.has_quarantined_files());
      cluster.start_store(restarted_index);
      if (restarted_index == 1 && delay == 1ms) cluster.accept_loss(0);
      ASSERT_TRUE(cluster.wait_until_settled(5min));
      EXPECT_EQ(cluster.stores[0].disk.has_quarantined_files(), delay == 1ms) << restarted_index;
    }
  }
}

TEST(Removal, MetricShowsQuarantinedFilesUntilTheyAreDeleted) {
  // The rebuild then takes several seconds.
  StoreCluster cluster(3, 1, {.repair_bytes_per_second = 10e3});
  cluster.record_takes(3, 200);
  cluster.run_for(10s);
  cluster.stores[0].disk.quarantine_contents();
  for (const auto& [duration, expected_value] : {std::pair(2s, 1), {30s, 0}}) {
    cluster.run_for(duration);
    Metrics metrics;
    cluster.stores[0].service->collect_metrics(metrics);
    const auto metric =
        std::ranges::find(metrics, std::string("cuckoo_store_quarantined"), &Metric::name);
    ASSERT_NE(metric, metrics.end());
    EXPECT_EQ(metric->value, expected_value);
  }
}

TEST(Removal, ChangeThatReachesOneReplicaHasAnUnknownOutcome) {
  StoreCluster cluster;
  StoreClient& client = cluster.get_client();
  const TakeId take_id = cluster.record_takes(1)[0];
  for (const size_t index : {0, 1}) cluster.stores[index].disk.set_full(true);
  EXPECT_TRUE(cluster.wait_for(client.erase_user("user-1")).has_error(ErrorCode::kUnknownOutcome));
  EXPECT_TRUE(cluster.wait_for(client.delete_take(take_id)).has_error(ErrorCode::kUnknownOutcome));
}

TEST(Removal, ChangeOnOneReplicaStaysOnceAReadHasShownIt) {
  for (const bool is_deletion : {true, false}) {
    StoreCluster cluster;
    simulator::Network& network = cluster.simulation.network;
    StoreClient& client = cluster.get_client();
    const TakeId take_id = cluster.record_takes(1)[0];
    cluster.run_for(1s);
    network.add_partition({"store-0"}, {"store-1", "store-2"});
    for (const size_t index : {1, 2}) cluster.stores[index].disk.set_full(true);
    ASSERT_TRUE(is_deletion ? !cluster.wait_for(client.delete_take(take_id))
                            : !cluster.wait_for(client.erase_user("user-1")));
    for (const size_t index : {1, 2}) cluster.stores[index].disk.set_full(false);
    const auto is_change_visible = [&] {
      const Result<pb::Manifest> manifest = cluster.wait_for(client.get_manifest(take_id));
      return is_deletion ? manifest.has_error(ErrorCode::kNotFound)
                         : manifest && manifest->stems_size() == 1;
    };
    const auto partition = network.add_partition({"client"}, {"store-2"});
    ASSERT_TRUE(is_change_visible());
    cluster.kill_store(0);
    network.heal_partition(partition);
    EXPECT_TRUE(is_change_visible()) << "is_deletion " << is_deletion;
  }
}

TEST(Removal, ChangeOnOneReplicaStaysOnceAListingBesideAReplicaWithoutTheTakeHasShownIt) {
  for (const bool is_deletion : {true, false}) {
    StoreCluster cluster;
    simulator::Network& network = cluster.simulation.network;
    StoreClient& client = cluster.get_client();
    const auto isolation = cluster.isolate_store(2);
    const TakeId take_id = cluster.record_takes(1)[0];
    // Outlasts the calls that the partition holds.
    cluster.run_for(11s);
    const auto partition = network.add_partition({"store-0", "store-1"}, {"store-2"});
    network.heal_partition(isolation);
    const auto peer_partition = network.add_partition({"store-0"}, {"store-1"});
    cluster.stores[1].disk.set_full(true);
    cluster.stores[2].disk.set_full(true);
    ASSERT_TRUE(is_deletion ? !cluster.wait_for(client.delete_take(take_id))
                            : !cluster.wait_for(client.erase_user("user-1")));
    for (const size_t index : {1, 2}) cluster.stores[index].disk.set_full(false);
    const auto count_listed_takes = [&]() -> std::optional<size_t> {
      const auto page = cluster.wait_for(client.list_user_takes("user-1", "", 10));
      return page ? std::optional(page->manifests.size()) : std::nullopt;
    };
    const auto client_partition = network.add_partition({"client"}, {"store-1"});
    // Store 0 has the only copy of the change, and store 2 lists nothing either.
    EXPECT_EQ(count_listed_takes(), std::nullopt);
    network.heal_partition(peer_partition);
    EXPECT_EQ(count_listed_takes(), 0);
    cluster.kill_store(0);
    network.heal_partition(partition);
    network.heal_partition(client_partition);
    EXPECT_EQ(count_listed_takes(), 0);
  }
}

TEST(Removal, ChangeThatOvertakesAReadIsShownOnlyOnceTwoReplicasHaveIt) {
  for (const bool is_deletion : {true, false}) {
    StoreCluster cluster;
    StoreClient& client = cluster.get_client();
    const TakeId take_id = cluster.record_takes(1)[0];
    cluster.run_for(1s);
    pb::ReadManifestRequest request;
    request.mutable_state()->ParseFromString(
        cluster.stores[0].disk.copy_image().at(make_take_key(TakeIndex::kStates, take_id)).bytes);
    for (const size_t index : {1, 2}) cluster.stores[index].disk.set_full(true);
    ASSERT_TRUE(is_deletion ? !cluster.wait_for(client.delete_take(take_id))
                            : !cluster.wait_for(client.erase_user("user-1")));
    const auto is_change_visible = [&] {
      const auto manifest = cluster.wait_for(cluster.call_store<pb::Manifest>(0, request, 5s));
      return is_deletion ? manifest.has_error(ErrorCode::kNotFound)
                         : manifest && manifest->stems_size() == 1;
    };
    EXPECT_FALSE(is_change_visible());
    cluster.stores[1].disk.set_full(false);
    EXPECT_TRUE(is_change_visible());
  }
}

TEST(Removal, RetentionDeletesOnlyExpiredTakes) {
  StoreCluster cluster(3, 1, {.retention = 60s});
  const TakeId old_id = cluster.record_takes(1)[0];
  cluster.run_for(40s);
  const TakeId new_id = cluster.record_takes(1)[0];
  cluster.run_for(40s);
  EXPECT_FALSE(is_on_any_disk(cluster, format_take_id(old_id)));
  EXPECT_TRUE(cluster.verify_take(new_id));
}

TEST(Removal, RetentionDeletesManySmallTakesPerCommit) {
  StoreCluster cluster(3, 1, {.retention = 100s});
  for (uint32_t number = 0; number < 1000; ++number) {
    const TakeId take_id = cluster.draw_take_id();
    cluster.append_range(take_id, 0, 1);
    cluster.start_seal(make_description(take_id, 1));
    cluster.run_for(5ms);
  }
  cluster.run_for(10s);
  ASSERT_EQ(cluster.count_copies().size(), 2000);
  for (StoreCluster::Store& store : cluster.stores) store.disk.set_sync_delay(50ms);
  // The last take expires after 90 s, and a sweep starts every 10 s.
  cluster.run_for(103s);
  EXPECT_EQ(cluster.count_copies().size(), 0);
}

TEST(Removal, OneStoreWithAWrongClockOrRetentionDeletesNothing) {
  StoreCluster cluster(3, 1, {.retention = 1h});
  const TakeId take_id = cluster.record_takes(1)[0];
  cluster.options.retention = 1s;
  cluster.start_store(0);
  cluster.stores[0].node->process.jump_wall_clock(48h);
  cluster.run_for(10min);
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Removal, OneMachinesWrongClockDeletesNothingThroughItsTwoStores) {
  StoreCluster cluster(6, 1, {.retention = 1h}, /*stores_per_rack=*/2);
  const std::vector<TakeId> take_ids = cluster.record_takes(3);
  for (const size_t index : {0, 1}) cluster.stores[index].node->process.jump_wall_clock(48h);
  cluster.run_for(13min);
  for (const TakeId take_id : take_ids) EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Removal, WrongClockOfTheMixerAndTheSealingStoreDoesNotShortenTheRetention) {
  StoreCluster cluster(3, 1, {.retention = 100s});
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  ASSERT_TRUE(cluster.wait_until_saved());
  const MapPointer map = cluster.get_map();
  const StoreIndex sealer_index =
      *find_store(*map, get_preferred_sealer(*map, take_id.room_id).node_id());
  auto& sealer_process = cluster.stores[sealer_index].node->process;
  sealer_process.jump_wall_clock(-72h);
  pb::TakeDescription description = make_description(take_id, 30);
  description.set_started_unix_ms(to_unix_ms(sealer_process.get_wall_time()));
  ASSERT_TRUE(cluster.wait_for(cluster.get_writer().seal_take(description)));
  cluster.run_for(50s);
  cluster.append_range(take_id, 20, 30);
  cluster.run_for(40s);
  EXPECT_TRUE(cluster.verify_take(take_id));
  // The second revision has not restarted the period.
  cluster.run_for(25s);
  EXPECT_FALSE(is_on_any_disk(cluster, format_take_id(take_id)));
}

}  // namespace
}  // namespace cuckoo::store
