#include <gmock/gmock.h>

#include "store/client/annotation_writes.h"
#include "store/client/take_annotations.h"
#include "tests/archive/archive_cluster.h"

namespace cuckoo::archive {
namespace {

Status overwrite_mix(ArchiveCluster& cluster, store::StoreClient& client, TakeId take_id,
                     const std::string& mix) {
  return cluster.wait_for(store::save_mix(client, take_id, mix, [](const auto&) { return true; }));
}

pb::TakeAnnotations read_take_annotations(ArchiveCluster& cluster, TakeId take_id) {
  return cluster.wait_for(cluster.get_client().get_take_version(take_id))->annotations;
}

TEST(ArchivedAnnotations, FromBeforeTheArchiveAreCopied) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  ASSERT_TRUE(overwrite_mix(cluster, *cluster.plain_client, take_id, "mix"));
  ASSERT_TRUE(cluster.wait_for(store::revoke_link(*cluster.plain_client, take_id, 0, 7)));
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  const pb::TakeAnnotations annotations =
      read_take_annotations(*cluster.restore_cluster(), take_id);
  EXPECT_EQ(annotations.mix(), "mix");
  EXPECT_TRUE(store::is_link_revoked(annotations, 0, 7));
}

TEST(ArchivedAnnotations, AreWrittenInARestoredClusterAndEndWithTheTake) {
  ArchiveCluster former_cluster;
  const TakeId take_id = former_cluster.record_take();
  former_cluster.start_coordinators();
  ASSERT_TRUE(former_cluster.wait_until_moved({take_id}));
  const std::unique_ptr<ArchiveCluster> cluster = former_cluster.restore_cluster();
  for (int number = 1; number <= 20; ++number)
    ASSERT_TRUE(overwrite_mix(*cluster, cluster->get_client(), take_id, std::to_string(number)));
  EXPECT_EQ(read_take_annotations(*cluster, take_id).mix(), "20");
  EXPECT_TRUE(cluster->verify_take(take_id));
  const std::vector<std::string> keys = cluster->find_objects("/annotations-");
  ASSERT_EQ(keys.size(), 4);
  ASSERT_EQ(cluster->find_objects("/ack-annotations-").size(), 4);

  cluster->bucket.objects[keys.back()][90] ^= 1;
  EXPECT_EQ(cluster->verify_bucket()->damaged_take_count, 1);
  ASSERT_TRUE(cluster->wait_for(cluster->get_client().delete_take(take_id)));
  EXPECT_THAT(cluster->find_objects("annotations-"), testing::IsEmpty());
}

TEST(ArchivedAnnotations, ASaveThatWasReadBeforeADeletionIsNotReportedAsRefused) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinators({.is_durable = true, .keep_duration = 24h});
  cluster.run_for(10s);
  ArchiveCluster::Coordinator& saver = *cluster.coordinators[0];
  auto save = store::save_mix(*saver.client, take_id, "mix", [](const auto&) { return true; });
  while (!save.is_ready() && cluster.read_state(take_id).annotations().mix().empty())
    cluster.run_for(100us);
  ASSERT_FALSE(save.is_ready());
  saver.node.process.pause();
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().delete_take(take_id)));
  saver.node.process.resume();
  EXPECT_TRUE(cluster.wait_for(std::move(save)).has_error(ErrorCode::kUnknownOutcome));
}

TEST(ArchivedAnnotations, ARevocationIsAcknowledgedOnlyOnceTheBucketHasIt) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinators({.is_durable = true, .keep_duration = 24h});
  cluster.run_for(10s);
  cluster.bucket.faults.is_down = true;
  EXPECT_TRUE(cluster.wait_for(store::revoke_link(cluster.get_client(), take_id, 0, 7))
                  .has_error(ErrorCode::kUnknownOutcome));
  cluster.bucket.faults = {};
  ASSERT_TRUE(cluster.wait_for(store::revoke_link(cluster.get_client(), take_id, 0, 7)));
  EXPECT_TRUE(
      store::is_link_revoked(read_take_annotations(*cluster.restore_cluster(), take_id), 0, 7));
}

}  // namespace
}  // namespace cuckoo::archive
