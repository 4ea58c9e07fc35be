#include <gmock/gmock.h>

#include "archive/layout.h"
#include "tests/archive/archive_cluster.h"

// Revisions that are written straight to the bucket: their events and numbers.

namespace cuckoo::archive {
namespace {

size_t count_etcd_keys(ArchiveCluster& cluster, const std::string& prefix) {
  return cluster.simulation.etcd.get_key_space().get_range({.prefix = prefix})->entries.size();
}

uint32_t get_newest_revision(ArchiveCluster& cluster, TakeId take_id) {
  return cluster.wait_for(cluster.get_client().get_manifest(take_id))->revision();
}

store::TakeAddition make_addition(TakeId take_id, uint32_t frame_index) {
  store::TakeAddition addition{take_id, store::make_description(take_id, 0).participants(0)};
  addition.frames = {{{1, frame_index}, "frame"}};
  addition.is_take_finished = true;
  return addition;
}

TEST(ArchivedRevisionEvent, ExistsOnceWhereverItsWriterLosesEtcdOrDies) {
  for (const bool dies : {false, true}) {
    for (int fault_count = 0;; ++fault_count) {
      SCOPED_TRACE(testing::Message() << dies << " " << fault_count);
      ArchiveCluster cluster;
      const TakeId take_id = cluster.record_take();
      cluster.start_coordinators();
      ASSERT_TRUE(cluster.wait_until_moved({take_id}));
      cluster.run_for(3s);
      int request_count = 0;
      cluster.bucket.request_hook = [&](const auto&) {
        ++request_count;
        return Status();
      };
      auto upload = cluster.coordinators[1]->client->add_to_take(make_addition(take_id, 40));
      cluster.simulation.world.run_until(
          [&] { return request_count >= fault_count || upload.is_ready(); });
      if (upload.is_ready()) break;
      if (dies) cluster.coordinators[1].reset();
      cluster.simulation.network.add_partition({"coordinator-1"}, {"etcd-0", "etcd-1", "etcd-2"});
      cluster.run_for(15s);
      const uint32_t revision = get_newest_revision(cluster, take_id);
      EXPECT_TRUE(revision == 2 || !upload.is_ready() || !upload.take_value());
      const std::string event_prefix = cluster::kEventSegmentPrefix + format_take_id(take_id);
      EXPECT_EQ(count_etcd_keys(cluster, event_prefix), revision - 1);

      ASSERT_TRUE(cluster.wait_for(cluster.get_client().add_to_take(make_addition(take_id, 40))));
      cluster.run_for(10s);
      EXPECT_EQ(count_etcd_keys(cluster, event_prefix), 1);
      EXPECT_EQ(count_etcd_keys(cluster, cluster::kKeyPrefix + "archived_revisions/"), 0);
    }
  }
}

TEST(ArchivedRevisionNumber, IsNotReusedAfterARestore) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take(20, false);
  cluster.start_coordinators();
  cluster.run_for(5s);
  cluster.stop_coordinators();
  ASSERT_TRUE(cluster.upload_range(take_id, 30, 40));
  cluster.run_for(10s);
  ASSERT_EQ(get_newest_revision(cluster, take_id), 2);

  const std::unique_ptr<ArchiveCluster> restored = cluster.restore_cluster();
  restored->start_coordinators();
  restored->run_for(2s);
  auto other_upload = restored->coordinators[0]->client->add_to_take(make_addition(take_id, 50));
  store::StoreClient& client = restored->get_client();
  ASSERT_TRUE(restored->wait_for(client.add_to_take(make_addition(take_id, 51))));
  ASSERT_TRUE(restored->wait_for(other_upload));
  EXPECT_TRUE(restored->wait_for(client.get_manifest(take_id, 2)).has_error(ErrorCode::kNotFound));
  const Result<pb::Manifest> manifest = restored->wait_for(client.get_manifest(take_id));
  EXPECT_EQ(manifest->revision(), kRestoredRevisionStep + 2);
  EXPECT_EQ(manifest->stems(0).frame_count(), 22);
  EXPECT_EQ(restored->verify_bucket()->intact_take_count, 1);

  // The restored cluster's own takes count on as usual.
  const TakeId later_id = restored->record_take();
  ASSERT_TRUE(restored->wait_until_moved({later_id}));
  ASSERT_TRUE(restored->upload_range(later_id, 30, 40));
  EXPECT_EQ(get_newest_revision(*restored, later_id), 2);
}

}  // namespace
}  // namespace cuckoo::archive
