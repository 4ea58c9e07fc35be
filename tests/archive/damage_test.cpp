#include <gmock/gmock.h>

#include "archive/layout.h"
#include "coordinator/test_cluster.h"
#include "store/client/annotation_writes.h"
#include "store/client/take_annotations.h"
#include "tests/archive/archive_cluster.h"
#include "tests/known_issue.h"

// Objects of the cluster's own bucket are missing or corrupt.

namespace cuckoo::archive {
namespace {

size_t erase_objects(ArchiveCluster& cluster, const std::string& prefix) {
  return std::erase_if(cluster.bucket.objects,
                       [&](const auto& object) { return object.first.starts_with(prefix); });
}

/// Returns a take that is copied but has not moved, and of which link 7 is revoked.
TakeId copy_annotated_take(ArchiveCluster& cluster) {
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinators({.is_durable = true, .keep_duration = 1h});
  EXPECT_TRUE(cluster.wait_for(store::revoke_link(cluster.get_client(), take_id, 0, 7)));
  cluster.run_for(5s);
  return take_id;
}

TEST(ArchiveDamage, AMoveWritesMissingOrCorruptAnnotationsAgain) {
  for (const int damage : {0, 1, 2}) {
    SCOPED_TRACE(damage);
    ArchiveCluster cluster;
    const TakeId take_id = copy_annotated_take(cluster);
    const std::string key = make_take_prefix(take_id) + make_annotations_file(1);
    cluster.bucket.objects.at(key).pop_back();
    if (damage >= 1) erase_objects(cluster, key);
    // An earlier release has written no acknowledgement.
    if (damage >= 2) erase_objects(cluster, make_take_prefix(take_id) + "ack-");
    cluster.advance_coordinator_clocks(2h);
    ASSERT_TRUE(cluster.wait_until_moved({take_id}));
    const std::unique_ptr<ArchiveCluster> restored = cluster.restore_cluster();
    const auto version = restored->wait_for(restored->get_client().get_take_version(take_id));
    ASSERT_TRUE(version);
    EXPECT_TRUE(store::is_link_revoked(version->annotations, 0, 7));
  }
}

TEST(ArchiveDamage, AMoveGivesTheBucketAnErasureThatItHasLost) {
  ArchiveCluster cluster;
  const TakeId take_id = copy_annotated_take(cluster);
  const auto earlier_objects = cluster.bucket.objects;
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-2")));
  cluster.run_for(5s);
  cluster.bucket.objects = earlier_objects;
  cluster.advance_coordinator_clocks(2h);
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  EXPECT_THAT(cluster.find_objects("user-2"), testing::IsEmpty());
  EXPECT_EQ(cluster.find_objects(make_erasure_file(2)).size(), 1);
}

TEST(ArchiveDamage, CorruptAnnotationsHoldUpNoErasure) {
  for (const bool has_moved : {false, true}) {
    ArchiveCluster cluster;
    const TakeId take_id = copy_annotated_take(cluster);
    if (has_moved) cluster.advance_coordinator_clocks(2h);
    cluster.run_for(5s);
    cluster.bucket.objects.at(make_take_prefix(take_id) + make_annotations_file(1)).pop_back();
    EXPECT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-2")));
    EXPECT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-3")));
    EXPECT_EQ(static_cast<bool>(
                  cluster.wait_for(store::revoke_link(cluster.get_client(), take_id, 0, 8))),
              !has_moved);
  }
}

TEST(ArchiveDamage, VerificationAndReadsNoticeEachLostDocument) {
  ArchiveCluster cluster;
  const TakeId first_id = cluster.record_take(20, true, TakeId{0xa1, 1});
  const TakeId revised_id = cluster.record_take(20, true, TakeId{0xa2, 1});
  const TakeId last_id = cluster.record_take(20, true, TakeId{0xa3, 1});
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({first_id, revised_id, last_id}));
  ASSERT_TRUE(cluster.upload_range(revised_id, 30, 40));
  for (const uint64_t link_id : {7, 8})
    ASSERT_TRUE(cluster.wait_for(store::revoke_link(cluster.get_client(), revised_id, 0, link_id)));
  const std::vector<std::pair<TakeId, std::string>> losses{{first_id, make_revision_file(1)},
                                                           {revised_id, make_revision_file(2)},
                                                           {revised_id, make_annotations_file(2)},
                                                           {first_id, ""},
                                                           {last_id, ""}};
  for (const auto& [take_id, file] : losses) {
    SCOPED_TRACE(make_take_prefix(take_id) + file);
    const std::unique_ptr<ArchiveCluster> restored = cluster.restore_cluster();
    ASSERT_NE(erase_objects(*restored, make_take_prefix(take_id) + file), 0);
    const Result<VerificationReport> report = restored->verify_bucket();
    EXPECT_EQ(report->damaged_take_count, 1);
    EXPECT_EQ(report->intact_take_count, 2);
    store::StoreClient& client = restored->get_client();
    EXPECT_TRUE(
        restored->wait_for(client.get_take_version(take_id)).has_error(ErrorCode::kDataLoss) ||
        restored->wait_for(client.get_manifest(take_id)).has_error(ErrorCode::kDataLoss));
    ASSERT_TRUE(restored->wait_for(client.delete_take(take_id)));
    EXPECT_EQ(restored->verify_bucket()->damaged_take_count, 0);
  }
}

TEST(ArchiveDamage, VerificationNoticesTheLossesOfTakesThatAnEarlierReleaseHasMoved) {
  ArchiveCluster former;
  std::vector<TakeId> take_ids;
  for (RoomId room_id = 0xa1; room_id <= 0xa5; ++room_id)
    take_ids.push_back(former.record_take(20, true, TakeId{room_id, 1}));
  former.start_coordinators();
  ASSERT_TRUE(former.wait_until_moved(take_ids));
  ASSERT_TRUE(former.upload_range(take_ids[1], 30, 40));
  ASSERT_TRUE(former.wait_for(store::revoke_link(former.get_client(), take_ids[2], 0, 7)));
  ASSERT_TRUE(former.wait_for(former.get_client().delete_take(take_ids[3])));
  // That release has written neither kind of object.
  ASSERT_EQ(erase_objects(former, kCopiesPrefix), 5);
  for (const std::string& key : former.find_objects("/ack-")) former.bucket.objects.erase(key);

  // These stores know none of the takes.
  const std::unique_ptr<ArchiveCluster> cluster = former.restore_cluster();
  simulator::Node older_node(cluster->simulation, coordinator::kOlderCoordinatorId);
  for (int step = 0; step < 10; ++step) {
    ASSERT_TRUE(
        cluster->wait_for(coordinator::register_older_coordinator(older_node.key_value_store)));
    if (step == 0) cluster->start_coordinators();
    cluster->run_for(2s);
  }
  EXPECT_THAT(cluster->find_objects(kCopiesPrefix), testing::IsEmpty());
  cluster->run_for(20s);
  EXPECT_EQ(cluster->verify_bucket()->intact_take_count, 4);
  const std::vector<std::string> lost_prefixes{
      make_take_prefix(take_ids[0]), make_take_prefix(take_ids[1]) + make_revision_file(2),
      make_take_prefix(take_ids[2]) + make_annotations_file(1), make_take_prefix(take_ids[4])};
  for (const std::string& prefix : lost_prefixes) ASSERT_NE(erase_objects(*cluster, prefix), 0);
  const Result<VerificationReport> report = cluster->verify_bucket();
  EXPECT_EQ(report->damaged_take_count, 4);
  EXPECT_EQ(report->deleted_take_count, 1);
  EXPECT_EQ(report->unpurged_take_count, 0);
}

TEST(ArchiveDamage, AnErasureFromAnExpiredTakeReachesACopyThatWasMadeWithoutAStop) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  cluster.advance_store_clocks(9 * 24h);
  cluster.run_for(130s);
  ASSERT_THAT(cluster.list_stored_takes(), testing::IsEmpty());
  const auto copy = cluster.bucket.objects;
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-2")));
  cluster.bucket.objects = copy;
  cluster.start_coordinators({.is_durable = true, .location = "copy"});
  cluster.run_for(10s);
  const auto stem = cluster.wait_for(cluster.get_client().read_stem(take_id, 2, {}));
  EXPECT_KNOWN_ISSUE("SEC-353", EXPECT_FALSE(stem));
}

TEST(ArchiveDamage, AMovedTakeThatTheBucketHasLostCanBeDeleted) {
  ArchiveCluster cluster;
  store::StoreClient& client = cluster.get_client();
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  erase_objects(cluster, kTakesPrefix);
  EXPECT_TRUE(cluster.wait_for(client.get_manifest(take_id)).has_error(ErrorCode::kDataLoss));
  ASSERT_TRUE(cluster.wait_for(client.delete_take(take_id)));
  EXPECT_TRUE(cluster.wait_for(client.get_manifest(take_id)).has_error(ErrorCode::kNotFound));
}

TEST(ArchiveDamage, AListNamesADamagedTakeAndGoesOn) {
  ArchiveCluster cluster;
  store::StoreClient& client = cluster.get_client();
  const std::vector<TakeId> take_ids{cluster.record_take(20, true, TakeId{0xa1, 1}),
                                     cluster.record_take(20, true, TakeId{0xa1, 2})};
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved(take_ids));
  erase_objects(cluster, make_take_prefix(take_ids[1]) + "member-1-");
  for (const auto& listing : {client.list_all_takes("", 9), client.list_user_takes("user-2", "", 9),
                              client.list_room_takes(0xa1, "", 9)}) {
    const Result<store::TakePage> page = cluster.wait_for(listing);
    ASSERT_TRUE(page);
    EXPECT_EQ(page->manifests.size(), 2);
    EXPECT_THAT(page->damaged_take_ids, testing::ElementsAre(take_ids[1]));
  }
}

TEST(ArchiveDamage, RetentionDeletesADamagedTake) {
  ArchiveCluster cluster(1, {.retention = 24h});
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  for (auto& [key, content] : cluster.bucket.objects) {
    if (key.find("/member-1-") != std::string::npos) content.pop_back();
  }
  cluster.start_coordinators();
  cluster.run_for(70s);
  EXPECT_THAT(cluster.find_objects("/tombstone"), testing::IsEmpty());
  cluster.advance_store_clocks(48h);
  cluster.run_for(70s);
  EXPECT_THAT(cluster.find_objects("member-"), testing::IsEmpty());
}

TEST(ArchiveDamage, AListThatOverlapsADeletionIsNoLoss) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  cluster.stop_coordinators();
  // The first list has missed the tombstone, and then the files.
  const std::string prefix = make_take_prefix(take_id);
  erase_objects(cluster, prefix);
  int list_count = 0;
  cluster.bucket.request_hook = [&](const auto& request) {
    if (request.key == prefix && ++list_count == 2) cluster.bucket.objects[prefix + kTombstoneFile];
    return Status();
  };
  EXPECT_TRUE(
      cluster.wait_for(cluster.get_client().get_manifest(take_id)).has_error(ErrorCode::kNotFound));
}

}  // namespace
}  // namespace cuckoo::archive
