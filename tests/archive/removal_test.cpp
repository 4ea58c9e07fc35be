#include <gmock/gmock.h>

#include "archive/layout.h"
#include "store/client/take_catalog.h"
#include "store/client/user_erasure.h"
#include "tests/archive/archive_cluster.h"
#include "tests/store/remaining_copies.h"

namespace cuckoo::archive {
namespace {

/// The objects that name or record member 2 of `take_id`, who is user-2.
std::vector<std::string> find_second_user(const ArchiveCluster& cluster, TakeId take_id) {
  std::vector<std::string> keys;
  for (const std::string& text :
       {std::string("user-2"), std::string("name-2"), format_hex(store::hash_user_id("user-2")),
        store::make_payload({take_id, 2, 1, 0})})
    std::ranges::move(cluster.find_objects(text), std::back_inserter(keys));
  return keys;
}

/// Deletes the take, or erases user-2.
Status remove_second_user(ArchiveCluster& cluster, TakeId take_id, bool deletes_take) {
  if (deletes_take) return cluster.wait_for(cluster.get_client().delete_take(take_id));
  const auto erasure = cluster.wait_for(cluster.get_client().erase_user("user-2"));
  return erasure ? Status() : erasure.error();
}

testing::AssertionResult is_second_user_unreadable(ArchiveCluster& cluster, TakeId take_id) {
  store::StoreClient& client = cluster.get_client();
  const auto manifest = cluster.wait_for(client.get_manifest(take_id));
  return testing::AssertionResult(
      (manifest ? manifest->stems_size() == 1 : manifest.has_error(ErrorCode::kNotFound)) &&
      cluster.wait_for(client.read_stem(take_id, 2, {})).has_error(ErrorCode::kNotFound) &&
      cluster.wait_for(client.list_user_takes("user-2", "", 9))->manifests.empty());
}

/// The parameter selects a deletion instead of an erasure.
class ArchiveRemoval : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(, ArchiveRemoval, testing::Bool());

TEST_P(ArchiveRemoval, OutlastsDelayedWritesAndARestore) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  ASSERT_TRUE(cluster.verify_take(take_id));
  auto delayed_objects = cluster.bucket.objects;
  ASSERT_TRUE(remove_second_user(cluster, take_id, GetParam()));
  EXPECT_THAT(find_second_user(cluster, take_id), testing::IsEmpty());
  EXPECT_TRUE(is_second_user_unreadable(cluster, take_id));
  EXPECT_TRUE(remove_second_user(cluster, take_id, GetParam()));
  store::TakeAddition addition{take_id, store::make_description(take_id, 0).participants(1)};
  EXPECT_TRUE(cluster.wait_for(cluster.get_client().add_to_take(addition))
                  .has_error(GetParam() ? ErrorCode::kNotFound : ErrorCode::kPermissionDenied));

  cluster.bucket.objects.merge(delayed_objects);
  EXPECT_TRUE(is_second_user_unreadable(cluster, take_id));
  const std::unique_ptr<ArchiveCluster> restored = cluster.restore_cluster();
  EXPECT_TRUE(is_second_user_unreadable(*restored, take_id));
  EXPECT_EQ(restored->verify_bucket()->unpurged_take_count, 1);
  ASSERT_TRUE(restored->verify_bucket(true));
  EXPECT_THAT(find_second_user(*restored, take_id), testing::IsEmpty());

  cluster.advance_coordinator_clocks(1h);
  cluster.run_for(70s);
  EXPECT_THAT(find_second_user(cluster, take_id), testing::IsEmpty());
  EXPECT_THAT(cluster.find_objects(kPurgesPrefix), testing::IsEmpty());
  EXPECT_EQ(cluster.find_objects("/tombstone").size(), 1);
  EXPECT_EQ(cluster.verify_bucket()->intact_take_count, GetParam() ? 0 : 1);
}

TEST_P(ArchiveRemoval, WinsAtEachStepOfTheMove) {
  for (int pause_count = 1;; ++pause_count) {
    SCOPED_TRACE(pause_count);
    ArchiveCluster cluster;
    const TakeId take_id = cluster.record_take();
    int request_count = 0;
    cluster.bucket.request_hook = [&](const auto& request) {
      request_count += request.key.size() > kIdentityKey.size() ? 1 : 0;
      return Status();
    };
    cluster.start_coordinators();
    const bool is_paused =
        cluster.simulation.world.run_until([&] { return request_count >= pause_count; }, 10s);
    for (auto& coordinator : cluster.coordinators) coordinator->node.process.pause();
    ASSERT_TRUE(remove_second_user(cluster, take_id, GetParam()));
    // The cluster can be lost after any later write.
    std::vector<std::map<std::string, std::string>> snapshots;
    cluster.bucket.request_hook = [&](const auto& request) {
      if (request.key.find("revision-") != std::string::npos && !request.content.empty())
        snapshots.emplace_back(cluster.bucket.objects)[request.key] = request.content;
      return Status();
    };
    for (auto& coordinator : cluster.coordinators) coordinator->node.process.resume();
    ASSERT_TRUE(cluster.wait_until_moved({take_id}));
    cluster.run_for(3s);
    ASSERT_TRUE(is_second_user_unreadable(cluster, take_id));
    ASSERT_THAT(find_second_user(cluster, take_id), testing::IsEmpty());
    for (const auto& objects : snapshots) {
      ArchiveCluster restored(2, {}, objects);
      ASSERT_TRUE(is_second_user_unreadable(restored, take_id));
    }
    if (!is_paused) break;
  }
}

TEST_P(ArchiveRemoval, IsNotReportedUntilTheArchiveHasItAndGetsThereByItself) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinators({});
  cluster.run_for(5s);
  cluster.bucket.faults.is_down = true;
  EXPECT_TRUE(
      remove_second_user(cluster, take_id, GetParam()).has_error(ErrorCode::kUnknownOutcome));
  cluster.run_for(10s);
  cluster.bucket.faults.is_down = false;
  cluster.run_for(30s);
  EXPECT_THAT(find_second_user(cluster, take_id), testing::IsEmpty());
  EXPECT_TRUE(is_second_user_unreadable(*cluster.restore_cluster(), take_id));
}

/// Moves a take, removes user-2 from it, and restores all disks to their state before the copy.
TakeId roll_back_removal(ArchiveCluster& cluster, bool deletes_take) {
  const TakeId take_id = cluster.record_take();
  const auto images = cluster.copy_disks();
  cluster.start_coordinators();
  EXPECT_TRUE(cluster.wait_until_moved({take_id}));
  EXPECT_TRUE(remove_second_user(cluster, take_id, deletes_take));
  cluster.stop_coordinators();
  cluster.restore_disks(images);
  return take_id;
}

TEST_P(ArchiveRemoval, ReachesThreeOldDisksWhenTheArchiverSeesThem) {
  ArchiveCluster cluster;
  const TakeId take_id = roll_back_removal(cluster, GetParam());
  cluster.start_coordinators();
  cluster.run_for(30s);
  EXPECT_THAT(cluster.count_copies(), testing::IsEmpty());
  EXPECT_TRUE(is_second_user_unreadable(cluster, take_id));
  EXPECT_THAT(find_second_user(cluster, take_id), testing::IsEmpty());
}

TEST_P(ArchiveRemoval, IsNotUndoneByThreeOldDisksBeforeTheArchiverSeesThem) {
  ArchiveCluster cluster;
  const TakeId take_id = roll_back_removal(cluster, GetParam());
  store::StoreClient& client = cluster.get_client();
  cluster.bucket.faults.is_down = true;
  EXPECT_TRUE(
      cluster.wait_for(client.read_stem(take_id, 2, {})).has_error(ErrorCode::kUnavailable));
  EXPECT_TRUE(cluster.wait_for(client.is_take_deleted(take_id)).has_error(ErrorCode::kUnavailable));
  cluster.bucket.faults.is_down = false;
  EXPECT_TRUE(is_second_user_unreadable(cluster, take_id));
  EXPECT_EQ(*cluster.wait_for(client.is_take_deleted(take_id)), GetParam());
}

TEST_P(ArchiveRemoval, ReachesAChunkThatTheArchiveLacksAndThatIsKeptUntilThen) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  cluster.run_for(2s);
  const store::FrameId frame{take_id, 2, take_id.number, 50};
  ASSERT_TRUE(cluster.append_to_replica(0, frame));
  cluster.kill_store(0);
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  cluster.stop_coordinators();
  cluster.start_store(0);
  ASSERT_TRUE(cluster.wait_until_settled());
  const auto has_only_that_frame = testing::ElementsAre(testing::Key(frame));
  EXPECT_THAT(cluster.count_copies(), has_only_that_frame);

  cluster.add_store("rack-3");
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().drain_store("store-0", false)));
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.wait_until_settled());
  cluster.kill_store(0);
  EXPECT_THAT(cluster.count_copies(), has_only_that_frame);

  ASSERT_TRUE(remove_second_user(cluster, take_id, GetParam()));
  cluster.run_for(10s);
  EXPECT_THAT(cluster.count_copies(), testing::IsEmpty());
}

TEST(ArchiveErasure, FindsALateChunkOfAMemberWhomTheArchiveLacksAndWaitsForNoOtherUsers) {
  ArchiveCluster cluster;
  store::StoreClient& client = cluster.get_client();
  const TakeId take_id = cluster.record_take();
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.append_to_replica(0, {take_id, 3, take_id.number, 50}));
  cluster.kill_store(0);
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  cluster.start_store(0);
  cluster.run_for(1min);
  EXPECT_THAT(cluster.wait_for(client.erase_user("user-4"))->remaining_copies, testing::IsEmpty());
  EXPECT_EQ(cluster.count_copies().size(), 1);
  EXPECT_THAT(cluster.wait_for(client.list_user_takes("user-3", "", 9))->manifests,
              testing::IsEmpty());

  EXPECT_EQ(cluster.wait_for(client.erase_user("user-3"))->erased_take_count, 1);
  EXPECT_THAT(cluster.wait_for(store::find_unpurged_stores(client.get_catalog(), "user-3", 2s)),
              testing::IsEmpty());
  EXPECT_THAT(cluster.count_copies(), testing::IsEmpty());
  cluster.run_for(2min);
  EXPECT_THAT(cluster.wait_for(client.erase_user("user-3"))->remaining_copies, testing::IsEmpty());
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(ArchiveErasure, IsIncompleteWhileAStoreHasALateChunkThatNoArchiverHasMerged) {
  ArchiveCluster cluster;
  store::StoreClient& client = cluster.get_client();
  const TakeId take_id = cluster.record_take();
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.append_to_replica(0, {take_id, 2, take_id.number, 50}));
  cluster.kill_store(0);
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  cluster.stop_coordinators();
  cluster.start_store(0);
  cluster.run_for(1min);
  EXPECT_TRUE(
      has_copy(cluster.wait_for(client.erase_user("user-2")), store::CopyLocation::kLateChunks));
}

TEST_P(ArchiveRemoval, KeepsTheCaptureFencesAsAMoveDoes) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  pb::CaptureFence fence;
  fence.set_member_id(2);
  fence.set_number(3);
  ASSERT_TRUE(cluster.wait_for(cluster.get_writer().write_fence(take_id, fence)));
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  EXPECT_EQ(store::get_fence_number(cluster.read_state(take_id).capture_fences(), 2), 3);
  ASSERT_TRUE(remove_second_user(cluster, take_id, GetParam()));
  EXPECT_EQ(store::get_fence_number(cluster.read_state(take_id).capture_fences(), 2), 3);
}

TEST(ArchiveErasure, IsNotUndoneByACopyFromAReplicaThatMissedIt) {
  for (const std::string stale_id : {"store-0", "store-1", "store-2"}) {
    ArchiveCluster cluster;
    const TakeId take_id = cluster.record_take();
    bool has_read_state = false;
    cluster.bucket.request_hook = [&](const auto& request) {
      has_read_state |= request.key.starts_with(kTakesPrefix);
      return Status();
    };
    cluster.start_coordinator(0, {});
    ASSERT_TRUE(cluster.simulation.world.run_until([&] { return has_read_state; }));
    cluster.coordinators[0]->node.process.pause();
    simulator::Network::HostSet other_ids{"store-0", "store-1", "store-2", "reader"};
    other_ids.erase(stale_id);
    cluster.simulation.network.add_partition(other_ids, {stale_id});
    ASSERT_TRUE(remove_second_user(cluster, take_id, false));
    cluster.bucket.request_hook = [](const auto& request) {
      EXPECT_THAT(request.key, testing::Not(testing::HasSubstr("/member-2-")));
      return Status();
    };
    cluster.coordinators[0]->node.process.resume();
    cluster.run_for(3s);
    EXPECT_EQ(cluster.find_objects("/revision-").size(), 1);
  }
}

TEST(ArchiveErasure, IsNotUndoneByADelayedMove) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinator(0, {});
  cluster.run_for(5s);
  cluster.coordinators[0].reset();
  ASSERT_TRUE(cluster.wait_for(cluster.plain_client->erase_user("user-2")));
  auto marker = store::make_take_message<pb::TakeState>(take_id);
  marker.set_is_deleted(true);
  marker.mutable_archive()->set_is_moved(true);
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().get_catalog().write_state(marker)));
  EXPECT_TRUE(is_second_user_unreadable(cluster, take_id));
  cluster.start_coordinators();
  cluster.run_for(5s);
  EXPECT_THAT(find_second_user(cluster, take_id), testing::IsEmpty());
}

TEST(ArchiveErasure, CountsEachTakeOnceWhereverItIs) {
  ArchiveCluster cluster;
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({cluster.record_take()}));
  cluster.record_take(20, false);
  cluster.run_for(5s);
  cluster.record_take(20, false);
  for (const size_t expected_count : {3, 0}) {
    EXPECT_EQ(cluster.wait_for(cluster.get_client().erase_user("user-2"))->erased_take_count,
              expected_count);
  }
  EXPECT_EQ(
      cluster.wait_for(cluster.get_client().list_user_takes("user-1", "", 9))->manifests.size(), 3);
}

/// Returns a bucket's objects after the loss of its cluster during the first copy of `take_id`.
std::map<std::string, std::string> make_interrupted_copy(TakeId take_id) {
  ArchiveCluster cluster;
  cluster.record_take(20, true, take_id);
  cluster.start_coordinators();
  EXPECT_TRUE(cluster.wait_until_moved({take_id}));
  EXPECT_EQ(std::erase_if(cluster.bucket.objects,
                          [](const auto& object) {
                            return object.first.ends_with("/revision-0000000001.json");
                          }),
            1);
  EXPECT_EQ(cluster.bucket.objects.erase(make_copy_key(take_id)), 1);
  return cluster.bucket.objects;
}

TEST(ArchiveRestore, ADeletionRemovesTheAudioOfAnInterruptedCopy) {
  const TakeId take_id{0xa1, 1};
  ArchiveCluster cluster(1, {}, make_interrupted_copy(take_id));
  ASSERT_THAT(cluster.find_objects("member-"), testing::Not(testing::IsEmpty()));
  EXPECT_TRUE(cluster.wait_for(cluster.get_client().delete_take(take_id)));
  EXPECT_THAT(cluster.find_objects("member-"), testing::IsEmpty());
}

TEST(ArchiveRetention, RemovesTheAudioOfAnInterruptedCopy) {
  ArchiveCluster cluster(1, {.retention = 24h}, make_interrupted_copy({0xa1, 1}));
  cluster.start_coordinators();
  cluster.run_for(70s);
  ASSERT_THAT(cluster.find_objects("member-"), testing::Not(testing::IsEmpty()));
  cluster.advance_store_clocks(48h);
  cluster.run_for(70s);
  EXPECT_THAT(cluster.find_objects("member-"), testing::IsEmpty());
  EXPECT_THAT(cluster.find_objects("archive/times/"), testing::IsEmpty());
}

TEST(ArchiveRetention, DeletesMovedTakesOnceTwoStoresAgree) {
  ArchiveCluster cluster(1, {.retention = 24h});
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  cluster.advance_coordinator_clocks(48h);
  cluster.stores[0].node->process.jump_wall_clock(48h);
  cluster.run_for(70s);
  EXPECT_TRUE(cluster.verify_take(take_id));
  cluster.stores[1].node->process.jump_wall_clock(48h);
  cluster.run_for(70s);
  EXPECT_TRUE(*cluster.wait_for(cluster.get_client().is_take_deleted(take_id)));
  EXPECT_THAT(cluster.find_objects("member-"), testing::IsEmpty());
  EXPECT_THAT(cluster.find_objects("archive/times/"), testing::IsEmpty());
}

}  // namespace
}  // namespace cuckoo::archive
