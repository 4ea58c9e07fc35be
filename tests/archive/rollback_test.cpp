#include <gmock/gmock.h>

#include "archive/layout.h"
#include "store/client/take_catalog.h"
#include "tests/archive/archive_cluster.h"

// All three disks of a group return to an earlier state, which the operator accepts.

namespace cuckoo::archive {
namespace {

Result<pb::Manifest> get_manifest(ArchiveCluster& cluster, TakeId take_id) {
  return cluster.wait_for(cluster.get_client().get_manifest(take_id));
}

/// The parameter makes the archive durable, so that the take moves before and after the rollback.
class ArchiveRollback : public testing::TestWithParam<bool> {
 protected:
  void copy_takes() {
    cluster_.start_coordinators({.is_durable = GetParam(), .keep_duration = 0s});
    cluster_.run_for(20s);
    cluster_.stop_coordinators();
  }

  /// The answers stay the same before and after the archivers have seen the old disks.
  void expect_same_answers(const ArchiveCluster::DiskImages& images, std::vector<TakeId> take_ids) {
    const std::string expected = cluster_.describe_answers(take_ids);
    cluster_.restore_disks(images);
    EXPECT_EQ(cluster_.describe_answers(take_ids), expected);
    // The stores seal an open take of a closed room.
    cluster_.run_for(1min);
    EXPECT_EQ(cluster_.describe_answers(take_ids), expected);
    copy_takes();
    copy_takes();
    EXPECT_EQ(cluster_.describe_answers(take_ids), expected);
    EXPECT_EQ(cluster_.count_copies().empty(), GetParam());
  }

  ArchiveCluster cluster_;
};
INSTANTIATE_TEST_SUITE_P(, ArchiveRollback, testing::Bool());

TEST_P(ArchiveRollback, ServesTheNewerRevisionOfTheBucket) {
  const TakeId take_id = cluster_.record_take();
  const auto images = cluster_.copy_disks();
  copy_takes();
  ASSERT_TRUE(cluster_.upload_range(take_id, 30, 40));
  copy_takes();
  ASSERT_EQ(get_manifest(cluster_, take_id)->revision(), 2);
  expect_same_answers(images, {take_id});
}

TEST_P(ArchiveRollback, ServesTheBucketsRevisionOfATakeThatIsSealedAgain) {
  const TakeId take_id = cluster_.draw_take_id();
  cluster_.append_range(take_id, 0, 10);
  ASSERT_TRUE(cluster_.wait_until_saved());
  const auto images = cluster_.copy_disks();
  cluster_.record_take(20, true, take_id);
  copy_takes();
  cluster_.close_room(take_id.room_id);
  expect_same_answers(images, {take_id});
}

TEST_P(ArchiveRollback, ListsATakeThatTheDisksLack) {
  const TakeId first_id = cluster_.record_take();
  const auto images = cluster_.copy_disks();
  const TakeId second_id = cluster_.record_take(20, true, {{first_id.room_id, 10}});
  copy_takes();
  expect_same_answers(images, {first_id, second_id});
}

TEST(ArchiveDivergence, KeepsTheFramesOfBothHistories) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  const auto images = cluster.copy_disks();
  ASSERT_TRUE(cluster.upload_range(take_id, 30, 40));
  cluster.start_coordinators({});
  cluster.run_for(20s);
  cluster.stop_coordinators();
  const std::string expected = get_manifest(cluster, take_id)->DebugString();
  cluster.restore_disks(images);
  // A mixer's late chunk makes the stores seal another revision 2.
  cluster.append_range(take_id, 50, 60);
  cluster.run_for(20s);
  ASSERT_EQ(cluster.read_state(take_id).revision(), 2);
  EXPECT_EQ(get_manifest(cluster, take_id)->DebugString(), expected);

  cluster.start_coordinators();
  cluster.run_for(1min);
  EXPECT_TRUE(cluster.verify_take(take_id));
  EXPECT_TRUE(cluster.restore_cluster()->verify_take(take_id));
  EXPECT_THAT(cluster.count_copies(), testing::IsEmpty());
}

TEST(ArchiveDivergence, PausedArchiverDoesNotDropAnotherRevisionWithTheSameNumber) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  const auto images = cluster.copy_disks();
  ASSERT_TRUE(cluster.upload_range(take_id, 30, 40));
  cluster.run_for(10s);
  // The last request of the verification reads an index entry.
  bool is_verified = false;
  cluster.bucket.request_hook = [&](const auto& request) {
    is_verified |= request.kind == simulator::Bucket::Request::Kind::kGet &&
                   request.key.starts_with("archive/users/");
    return Status();
  };
  cluster.start_coordinator(0, kMoveAtOnce);
  ASSERT_TRUE(cluster.simulation.world.run_until([&] { return is_verified; }));
  cluster.coordinators[0]->node.process.pause();
  cluster.restore_disks(images, 6s);
  cluster.append_range(take_id, 50, 60);
  cluster.run_for(1s);
  cluster.coordinators[0]->node.process.resume();
  cluster.run_for(2min);
  EXPECT_TRUE(cluster.verify_take(take_id));
}

/// What has happened to the take, which is never copied, before the erasure that succeeds.
enum class EarlierRemoval { kNone, kFailedErasure, kFailedDeletion };
class ArchiveErasureRollback : public testing::TestWithParam<EarlierRemoval> {};
INSTANTIATE_TEST_SUITE_P(, ArchiveErasureRollback,
                         testing::Values(EarlierRemoval::kNone, EarlierRemoval::kFailedErasure,
                                         EarlierRemoval::kFailedDeletion));

TEST_P(ArchiveErasureRollback, DoesNotBringBackTheUserOfATakeThatWasNotCopied) {
  ArchiveCluster cluster;
  store::StoreClient& client = cluster.get_client();
  const TakeId take_id = cluster.record_take();
  const auto images = cluster.copy_disks();
  cluster.bucket.faults.is_down = true;
  if (GetParam() == EarlierRemoval::kFailedErasure) {
    ASSERT_FALSE(cluster.wait_for(client.erase_user("user-2")));
  } else if (GetParam() == EarlierRemoval::kFailedDeletion) {
    ASSERT_FALSE(cluster.wait_for(client.delete_take(take_id)));
  }
  cluster.bucket.faults.is_down = false;
  ASSERT_TRUE(cluster.wait_for(client.erase_user("user-2")));
  cluster.restore_disks(images);
  EXPECT_TRUE(cluster.wait_for(client.read_stem(take_id, 2, {})).has_error(ErrorCode::kNotFound));
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  EXPECT_THAT(cluster.find_objects("user-2"), testing::IsEmpty());
}

TEST(ArchiveErasure, IsNotUndoneByOldDisksWhoseGroupMovesToStoresThatNeverRestarted) {
  ArchiveCluster cluster;
  const auto drain_store = [&](size_t index) {
    ASSERT_TRUE(
        cluster.wait_for(cluster.get_client().drain_store(cluster.stores[index].id, false)));
    ASSERT_TRUE(cluster.wait_until_settled(10min));
  };
  for (const char* rack : {"x", "y", "z"}) cluster.add_store(rack);
  ASSERT_TRUE(cluster.wait_until_settled(10min));
  cluster.start_coordinators({.is_durable = true, .keep_duration = 24h});
  const TakeId take_id = cluster.record_take();
  cluster.run_for(10s);
  const auto images = cluster.copy_disks();
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-2")));

  const store::MapPointer map = cluster.get_map();
  std::vector<size_t> replica_indexes;
  for (const auto index : store::get_replicas(store::get_group(*map, take_id.room_id))) {
    const auto store =
        std::ranges::find(cluster.stores, map->stores(index).node_id(), &ArchiveCluster::Store::id);
    replica_indexes.push_back(store - cluster.stores.begin());
    cluster.kill_store(replica_indexes.back());
  }
  cluster.options.accepts_data_loss = true;
  for (const size_t index : replica_indexes) {
    cluster.stores[index].disk.restore_image(images[index]);
    cluster.start_store(index);
  }
  ASSERT_TRUE(cluster.wait_until_settled(10min));
  for (const size_t index : replica_indexes) drain_store(index);
  ASSERT_EQ(cluster.read_state(take_id).erased_member_ids_size(), 0);
  EXPECT_TRUE(cluster.wait_for(cluster.get_client().read_stem(take_id, 2, {}))
                  .has_error(ErrorCode::kNotFound));
}

TEST(ArchiveErasure, IsNotUndoneByTheRollbackOfAnIndexWithoutTheQueueOfRemovals) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  const auto images = cluster.copy_disks();
  ASSERT_TRUE(cluster.wait_for(cluster.plain_client->delete_take(take_id)));
  auto earlier_format_images = cluster.copy_disks();
  for (harness::SimulatedDisk::Image& image : earlier_format_images) {
    const std::string prefix{'a', static_cast<char>(pb::ARCHIVE_QUEUE_REMOVED)};
    ASSERT_EQ(
        std::erase_if(image, [&](const auto& entry) { return entry.first.starts_with(prefix); }),
        1);
    image.at("h").bytes = "2";
  }
  cluster.restore_disks(earlier_format_images);
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-2")));
  cluster.restore_disks(images);
  EXPECT_TRUE(cluster.wait_for(cluster.get_client().read_stem(take_id, 2, {}))
                  .has_error(ErrorCode::kNotFound));
}

TEST(ArchiveErasure, CoversATakeOnADiskThatWasGivenUpAndReturns) {
  ArchiveCluster cluster;
  store::StoreClient& client = cluster.get_client();
  const auto old_images = cluster.copy_disks();
  const TakeId take_id = cluster.record_take();
  const auto new_images = cluster.copy_disks();
  cluster.restore_disks(old_images);
  ASSERT_TRUE(cluster.wait_for(client.erase_user("user-2")));
  cluster.kill_store(0);
  cluster.stores[0].disk.restore_image(new_images[0]);
  cluster.start_store(0);
  cluster.run_for(30s);
  EXPECT_TRUE(cluster.wait_for(client.read_stem(take_id, 2, {})).has_error(ErrorCode::kNotFound));
  cluster.kill_store(0);
  cluster.options.readmits_disk = true;
  cluster.start_store(0);
  ASSERT_TRUE(cluster.wait_until_settled());
  ASSERT_TRUE(cluster.wait_for(client.read_stem(take_id, 1, {})));
  ASSERT_TRUE(cluster.wait_for(client.erase_user("user-2")));
  EXPECT_FALSE(cluster.wait_for(client.read_stem(take_id, 2, {})));
}

TEST(ArchiveErasure, IsNotUndoneByARollbackDuringTheCall) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  const auto images = cluster.copy_disks();
  // The stores have erased the user before the first request to the bucket.
  bool has_request = false;
  cluster.bucket.request_hook = [&](const auto& request) {
    has_request |= request.key.starts_with("archive/users/");
    return Status();
  };
  ArchiveCluster::Coordinator eraser(cluster, "eraser", pb::NODE_ROLE_UNSPECIFIED, kMoveAtOnce);
  cluster.run_for(3s);
  auto erasure = eraser.client->erase_user("user-2");
  ASSERT_TRUE(cluster.simulation.world.run_until([&] { return has_request; }));
  eraser.node.process.pause();
  cluster.restore_disks(images, 7s);
  eraser.node.process.resume();
  ASSERT_TRUE(cluster.wait_for(erasure));
  EXPECT_EQ(cluster.read_state(take_id).erased_member_ids_size(), 1);
}

}  // namespace
}  // namespace cuckoo::archive
