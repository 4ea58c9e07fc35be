#include <gmock/gmock.h>

#include "store/client/take_catalog.h"
#include "tests/archive/archive_cluster.h"

// A read skips the bucket only if two replicas have registered the room. No clock decides that.

namespace cuckoo::archive {
namespace {

const ArchiveOptions kKeepForADay{.is_durable = true, .keep_duration = 24h};

Result<pb::StemPage> read_second_stem(ArchiveCluster& cluster, TakeId take_id) {
  return cluster.wait_for(cluster.get_client().read_stem(take_id, 2, {}));
}

Result<store::TakePage> list_room_takes(ArchiveCluster& cluster, RoomId room_id) {
  return cluster.wait_for(cluster.get_client().list_room_takes(room_id, "", 9));
}

/// The parameter selects a rollback with accept-data-loss. Without it, the stores' reports are as
/// old as the copies, so none notices the rollback.
class RollbackWithSlowClocks : public testing::TestWithParam<bool> {
 protected:
  RollbackWithSlowClocks() { cluster_.start_coordinators(kKeepForADay); }

  void restore_disks(const ArchiveCluster::DiskImages& images) {
    cluster_.stop_coordinators();
    if (GetParam()) {
      cluster_.restore_disks(images);
    } else {
      for (size_t index = 0; index < 3; ++index) cluster_.kill_store(index);
      for (size_t index = 0; index < 3; ++index) {
        simulator::KeySpace& key_space = cluster_.simulation.etcd.get_key_space();
        const std::string key = store::kStoreReportPrefix + cluster_.stores[index].id;
        pb::StoreReport report;
        ASSERT_TRUE(report.ParseFromString(key_space.get_entry(key).value));
        report.clear_disk_version();
        ASSERT_TRUE(key_space.commit({.puts = {{key, report.SerializeAsString()}}}));
        cluster_.stores[index].disk.restore_image(images[index]);
        cluster_.start_store(index);
      }
      cluster_.run_for(15s);
    }
    cluster_.advance_store_clocks(-1h);
  }

  ArchiveCluster cluster_;
};
INSTANTIATE_TEST_SUITE_P(, RollbackWithSlowClocks, testing::Bool());

TEST_P(RollbackWithSlowClocks, DoesNotUndoAnErasure) {
  const TakeId take_id = cluster_.record_take();
  cluster_.run_for(10s);
  const auto images = cluster_.copy_disks();
  ASSERT_TRUE(cluster_.wait_for(cluster_.get_client().erase_user("user-2")));
  restore_disks(images);
  cluster_.bucket.faults.is_down = true;
  EXPECT_TRUE(read_second_stem(cluster_, take_id).has_error(ErrorCode::kUnavailable));
  cluster_.bucket.faults.is_down = false;
  EXPECT_TRUE(read_second_stem(cluster_, take_id).has_error(ErrorCode::kNotFound));
}

TEST_P(RollbackWithSlowClocks, OmitsNoArchivedTakeFromARoomsList) {
  const auto images = cluster_.copy_disks();
  const TakeId take_id = cluster_.record_take();
  cluster_.run_for(10s);
  restore_disks(images);
  const auto page = list_room_takes(cluster_, take_id.room_id);
  ASSERT_TRUE(page);
  EXPECT_EQ(page->manifests.size(), 1);
}

TEST(RoomRegistration, IsNotImpliedByAppendsAndASealThatAMixerRepeatsAfterARollback) {
  ArchiveCluster cluster;
  const auto images = cluster.copy_disks();
  const TakeId take_id = cluster.record_take();
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-2")));
  cluster.restore_disks(images);
  cluster.record_take(30, true, take_id);
  cluster.advance_store_clocks(-1h);
  EXPECT_TRUE(read_second_stem(cluster, take_id).has_error(ErrorCode::kNotFound));
}

TEST(RoomRegistration, OfOneReplicaThatMissedAnErasureDoesNotReplaceTheBucket) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  const auto images = cluster.copy_disks();
  const auto partition = cluster.isolate_store(2);
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-2")));
  cluster.options.accepts_data_loss = true;
  for (const size_t index : {0, 1}) cluster.kill_store(index);
  for (const size_t index : {0, 1}) {
    cluster.stores[index].disk.restore_image(images[index]);
    cluster.start_store(index);
  }
  cluster.simulation.network.heal_partition(partition);
  ASSERT_TRUE(cluster.wait_until_settled());
  cluster.kill_store(0);
  cluster.bucket.faults.is_down = true;
  EXPECT_TRUE(read_second_stem(cluster, take_id).has_error(ErrorCode::kUnavailable));
  cluster.bucket.faults.is_down = false;
  EXPECT_TRUE(read_second_stem(cluster, take_id).has_error(ErrorCode::kNotFound));
}

TEST(RoomRegistration, ThatIsDelayedAcrossARestartOrAnExpiryIsIgnored) {
  for (const bool restarts_stores : {true, false}) {
    ArchiveCluster cluster;
    cluster.registers_rooms = false;
    const TakeId take_id = cluster.draw_take_id();
    const auto register_room = cluster.get_writer().prepare_room_registration(take_id.room_id);
    const auto images = cluster.copy_disks();
    cluster.record_take(20, true, take_id);
    cluster.start_coordinators();
    ASSERT_TRUE(cluster.wait_until_moved({take_id}));
    if (restarts_stores) {
      cluster.restore_disks(images);
    } else {
      cluster.advance_store_clocks(store::kUploadEnd);
      cluster.run_for(3min);
    }
    ASSERT_THAT(cluster.list_stored_takes(), testing::IsEmpty());
    register_room();
    cluster.run_for(1s);
    EXPECT_EQ(list_room_takes(cluster, take_id.room_id)->manifests.size(), 1);
  }
}

TEST(RoomRegistration, EndsWhenAReplicaLeavesTheGroupAndReturns) {
  ArchiveCluster cluster(1, {}, {}, 4);
  ASSERT_TRUE(cluster.wait_until_settled());
  const auto has_first_store = [&](TakeId take_id) {
    const store::MapPointer map = cluster.get_map();
    return std::ranges::count(store::get_replicas(store::get_group(*map, take_id.room_id)),
                              store::find_store(*map, "store-0")) != 0;
  };
  const auto is_registered_on_first_store = [&](TakeId take_id) {
    auto request = store::make_take_message<pb::TakeStateRequest>(take_id);
    request.set_group_epoch(store::get_group(*cluster.get_map(), take_id.room_id).epoch());
    return cluster.wait_for(cluster.call_store<pb::TakeStateResponse>(0, request, 1s))
        ->is_room_registered();
  };
  TakeId take_id = cluster.draw_take_id();
  while (!has_first_store(take_id)) take_id = cluster.draw_take_id();
  cluster.record_take(20, true, take_id);
  ASSERT_TRUE(is_registered_on_first_store(take_id));
  const auto partition = cluster.isolate_store(0);
  cluster.run_for(1min);
  ASSERT_FALSE(has_first_store(take_id));
  cluster.simulation.network.heal_partition(partition);
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().drain_store("store-3", false)));
  ASSERT_TRUE(cluster.wait_until_settled(10min));
  ASSERT_TRUE(has_first_store(take_id));
  EXPECT_FALSE(is_registered_on_first_store(take_id));
}

TEST(RoomRegistration, MakesNewRoomsIndependentOfTheBucketAndOfClocksAfterARollback) {
  ArchiveCluster cluster;
  cluster.restore_disks(cluster.copy_disks());
  cluster.advance_store_clocks(1h);
  cluster.bucket.faults.is_down = true;
  const TakeId take_id = cluster.record_take();
  cluster.kill_store(0);
  EXPECT_TRUE(cluster.verify_take(take_id));
  const auto page = list_room_takes(cluster, take_id.room_id);
  ASSERT_TRUE(page);
  EXPECT_EQ(page->manifests.size(), 1);
}

}  // namespace
}  // namespace cuckoo::archive
