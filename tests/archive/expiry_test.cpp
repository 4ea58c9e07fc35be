#include <gmock/gmock.h>

#include "store/client/take_catalog.h"
#include "tests/archive/archive_cluster.h"

// A take leaves the stores entirely once its late uploads have ended.

namespace cuckoo::archive {
namespace {

TEST(ArchiveExpiry, RemovesMarkersAndTombstonesAndChangesNoAnswer) {
  ArchiveCluster cluster;
  const TakeId first_id = cluster.record_take();
  std::vector<TakeId> take_ids{first_id, cluster.record_take(20, true, {{first_id.room_id, 10}}),
                               cluster.record_take()};
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().delete_take(take_ids[2])));
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-2")));
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved(take_ids));
  cluster.advance_store_clocks(store::kUploadEnd - 1h);
  cluster.run_for(3min);
  EXPECT_EQ(cluster.list_stored_takes().size(), 3);

  const TakeId resident_id = cluster.record_take(20, false, {{first_id.room_id, 20}});
  take_ids.push_back(resident_id);
  const std::string expected = cluster.describe_answers(take_ids);
  cluster.advance_store_clocks(1h);
  cluster.run_for(3min);
  EXPECT_THAT(cluster.list_stored_takes(), testing::ElementsAre(resident_id));
  EXPECT_EQ(cluster.describe_answers(take_ids), expected);
  EXPECT_TRUE(cluster.wait_for(cluster.plain_client->get_manifest(first_id))
                  .has_error(ErrorCode::kUnavailable));
  ASSERT_TRUE(cluster.upload_range(first_id, 30, 40));
  EXPECT_EQ(cluster.read_take(first_id)->size(), 30);
}

TEST(ArchiveExpiry, IsNotUndoneByAComparisonWithAReplicaThatIsBehind) {
  ArchiveCluster cluster;
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({cluster.record_take()}));
  const auto images = cluster.copy_disks();
  cluster.advance_store_clocks(store::kUploadEnd);
  cluster.run_for(3min);
  cluster.stores[0].disk.restore_image(images[0]);
  ASSERT_TRUE(cluster.wait_until_settled());
  cluster.kill_store(0);
  EXPECT_THAT(cluster.list_stored_takes(), testing::IsEmpty());
}

/// The parameter selects a disk from after the seal instead of one from before it.
class ArchiveExpiryOldDisk : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(, ArchiveExpiryOldDisk, testing::Bool());

TEST_P(ArchiveExpiryOldDisk, BringsBackNoRemovalAndNoOlderRevision) {
  ArchiveCluster cluster;
  store::StoreClient& client = cluster.get_client();
  const std::vector<TakeId> take_ids{cluster.draw_take_id(), cluster.draw_take_id()};
  for (const TakeId take_id : take_ids) cluster.append_range(take_id, 0, 10);
  auto images = cluster.copy_disks();
  for (const TakeId take_id : take_ids) {
    cluster.record_take(20, true, take_id);
    cluster.close_room(take_id.room_id);
  }
  if (GetParam()) images = cluster.copy_disks();
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved(take_ids));
  ASSERT_TRUE(cluster.upload_range(take_ids[0], 30, 40));
  ASSERT_TRUE(cluster.wait_for(client.erase_user("user-2")));
  ASSERT_TRUE(cluster.wait_for(client.delete_take(take_ids[1])));
  cluster.advance_store_clocks(store::kUploadEnd + 1min);
  cluster.run_for(3min);
  ASSERT_THAT(cluster.list_stored_takes(), testing::IsEmpty());
  const std::string expected = cluster.describe_answers(take_ids);

  // The other two replicas copy the takes, and then answer alone.
  cluster.stop_coordinators();
  cluster.stores[0].disk.restore_image(images[0]);
  cluster.run_for(2min);
  cluster.kill_store(0);
  ASSERT_TRUE(store::is_readable(cluster.read_state(take_ids[1])));
  cluster.bucket.faults.is_down = true;
  for (const TakeId take_id : take_ids)
    EXPECT_TRUE(cluster.wait_for(client.get_manifest(take_id)).has_error(ErrorCode::kUnavailable));
  cluster.bucket.faults.is_down = false;
  EXPECT_EQ(cluster.describe_answers(take_ids), expected);

  cluster.start_store(0);
  cluster.advance_coordinator_clocks(30 * 24h);
  cluster.start_coordinators();
  cluster.run_for(2min);
  cluster.advance_store_clocks(40 * 24h);
  cluster.run_for(3min);
  EXPECT_EQ(cluster.describe_answers(take_ids), expected);
  EXPECT_THAT(cluster.list_stored_takes(), testing::IsEmpty());
  EXPECT_THAT(cluster.count_copies(), testing::IsEmpty());
}

TEST(ArchiveExpiry, CoversATakeWhoseDeletionACoordinatorWithASlowClockHasArchived) {
  ArchiveCluster cluster;
  cluster.advance_coordinator_clocks(-1min);
  cluster.start_coordinators({.is_durable = true, .keep_duration = 24h});
  const TakeId take_id = cluster.record_take();
  cluster.run_for(10s);
  const auto images = cluster.copy_disks();
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().delete_take(take_id)));
  cluster.run_for(10s);
  cluster.advance_store_clocks(store::kUploadEnd);
  cluster.run_for(3min);
  ASSERT_THAT(cluster.list_stored_takes(), testing::IsEmpty());

  // The other two replicas copy the take, and then answer alone.
  cluster.advance_store_clocks(-store::kUploadEnd);
  cluster.stores[0].disk.restore_image(images[0]);
  cluster.run_for(2min);
  cluster.kill_store(0);
  ASSERT_TRUE(store::is_readable(cluster.read_state(take_id)));
  EXPECT_TRUE(
      cluster.wait_for(cluster.get_client().get_manifest(take_id)).has_error(ErrorCode::kNotFound));
}

TEST(ArchiveExpiry, LeavesRecentTakesReadableWithoutTheBucket) {
  ArchiveCluster cluster;
  const TakeId expired_id = cluster.record_take();
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({expired_id}));
  cluster.advance_store_clocks(store::kUploadEnd);
  cluster.run_for(3min);
  cluster.advance_store_clocks(-store::kUploadEnd);
  cluster.bucket.faults.is_down = true;
  const TakeId recent_id = cluster.record_take(20, true, {{expired_id.room_id + 1, 1}});
  const auto list_takes = [&](TakeId take_id) {
    return cluster.wait_for(cluster.get_client().list_room_takes(take_id.room_id, "", 9));
  };
  cluster.close_room(recent_id.room_id);
  EXPECT_TRUE(cluster.verify_take(recent_id));
  EXPECT_EQ(list_takes(recent_id)->manifests.size(), 1);
  EXPECT_TRUE(list_takes(expired_id).has_error(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace cuckoo::archive
