#include <gmock/gmock.h>

#include "archive/layout.h"
#include "store/client/annotation_writes.h"
#include "tests/archive/archive_cluster.h"
#include "tests/known_issue.h"

// The bucket is empty, another cluster's or a copy, or a coordinator lacks its settings.

namespace cuckoo::archive {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using BucketObjects = std::map<std::string, std::string>;

/// The guard of a coordinator without `archive`.
struct PlainCoordinator {
  explicit PlainCoordinator(ArchiveCluster& cluster, bool has_object_store = true)
      : node(cluster.simulation, "plain"),
        bucket(cluster.bucket, node.process),
        catalog(node.get_environment()),
        guard(node.get_environment(), catalog, has_object_store ? &bucket : nullptr, false) {}
  ~PlainCoordinator() { node.process.kill(); }

  simulator::Node node;
  simulator::BucketClient bucket;
  store::TakeCatalog catalog;
  ArchiveGuard guard;
};

/// Otherwise it registers the bucket after a second.
void disconnect_archive_reader(ArchiveCluster& cluster) {
  cluster.simulation.network.add_partition({"reader"}, {"bucket"});
}

void put_archive_key(ArchiveCluster& cluster, const std::string& value) {
  ASSERT_TRUE(
      cluster.simulation.etcd.get_key_space().commit({.puts = {{"/cuckoo/v2/archive", value}}}));
}

BucketObjects make_foreign_archive() {
  ArchiveCluster other_cluster(7);
  other_cluster.start_coordinators();
  EXPECT_TRUE(other_cluster.wait_until_moved({other_cluster.record_take()}));
  return other_cluster.bucket.objects;
}

TEST(ArchiveGuardTest, AReplacedBucketGetsNoTakeAndConfirmsNothing) {
  for (const BucketObjects& other_objects : {BucketObjects(), make_foreign_archive()}) {
    for (int step = 0; step < 5; ++step) {
      SCOPED_TRACE(step);
      ArchiveCluster cluster;
      store::StoreClient& client = cluster.get_client();
      const TakeId take_id = cluster.record_take();
      cluster.start_coordinators({.is_durable = true, .keep_duration = 1h});
      cluster.run_for(5s);
      ASSERT_TRUE(cluster.wait_for(client.list_all_takes("", 9)));
      // Each step is the first to use the other bucket, long before the next periodic check.
      BucketObjects real_objects = std::exchange(cluster.bucket.objects, other_objects);
      if (step == 0) {
        EXPECT_TRUE(
            cluster.wait_for(client.delete_take(take_id)).has_error(ErrorCode::kUnknownOutcome));
      } else if (step == 1) {
        EXPECT_TRUE(cluster.wait_for(store::revoke_link(client, take_id, 0, 7))
                        .has_error(ErrorCode::kUnknownOutcome));
      } else if (step == 2) {
        EXPECT_TRUE(cluster.wait_for(client.get_manifest(cluster.draw_take_id()))
                        .has_error(ErrorCode::kUnavailable));
      } else if (step == 3) {
        const TakeId later_id = cluster.record_take();
        cluster.run_for(5s);
        EXPECT_EQ(cluster.read_state(later_id).archive().revision(), 0);
      } else {
        cluster.advance_coordinator_clocks(2h);
        EXPECT_FALSE(cluster.wait_until_moved({take_id}, 20s));
      }
      EXPECT_EQ(cluster.find_objects(".opus").size(), other_objects.empty() ? 0 : 4);
      cluster.bucket.objects = std::move(real_objects);
      cluster.advance_coordinator_clocks(2h);
      ASSERT_TRUE(cluster.wait_until_moved({take_id}));
      cluster.run_for(10s);
      EXPECT_EQ(cluster.verify_bucket()->deleted_take_count, step == 0 ? 1 : 0);
      EXPECT_EQ(cluster.verify_bucket()->damaged_take_count, 0);
    }
  }
}

TEST(ArchiveGuardTest, ARecoveryKeepsRefusingAnotherClustersArchive) {
  const BucketObjects foreign_objects = make_foreign_archive();
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  BucketObjects real_objects = std::exchange(cluster.bucket.objects, foreign_objects);
  cluster.replace_etcd();
  cluster.start_coordinators();
  cluster.run_for(70s);
  ArchivingClient& client = *cluster.coordinators[0]->client;
  EXPECT_TRUE(
      cluster.wait_for(client.list_user_takes("user-1", "", 9)).has_error(ErrorCode::kUnavailable));
  EXPECT_FALSE(cluster.wait_for(client.erase_user("user-1")));
  EXPECT_EQ(cluster.bucket.objects, foreign_objects);

  cluster.bucket.objects = std::move(real_objects);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.wait_for(client.list_user_takes("user-1", "", 9))->manifests.size(), 1);
}

/// Leaves etcd and the bucket as release ab3e1213 does. Returns the bucket's id.
std::string remove_registration(ArchiveCluster& cluster) {
  cluster.stop_coordinators();
  pb::PlacementMap map = *cluster.get_map();
  const std::string bucket_id = map.object_store().id();
  map.clear_object_store();
  map.set_version(map.version() + 1);
  CUCKOO_CHECK(cluster.simulation.etcd.get_key_space().commit(
      {.puts = {{store::kPlacementKey, map.SerializeAsString()}},
       .deletes = {"/cuckoo/v2/object_store", "/cuckoo/v2/archive_comparison"}}));
  std::erase_if(cluster.bucket.objects, [](const auto& object) {
    return object.first.starts_with(kCopiesPrefix) || object.first == kProbeKey ||
           object.first.starts_with("archive/claims/");
  });
  return bucket_id;
}

TEST(ArchiveGuardTest, TakesOverTheRegistrationOfAnEarlierRelease) {
  ArchiveCluster cluster;
  const TakeId moved_id = cluster.record_take();
  const TakeId copied_id = cluster.record_take(20, false);
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({moved_id}));
  const std::string bucket_id = remove_registration(cluster);
  put_archive_key(cluster, bucket_id);
  cluster.start_coordinators();
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_map()->object_store().id(), bucket_id);
  EXPECT_TRUE(cluster.bucket.objects.contains(make_copy_key(copied_id)));
  ASSERT_TRUE(cluster.upload_range(moved_id, 30, 40));
  EXPECT_EQ(cluster.wait_for(cluster.get_client().get_manifest(moved_id))->revision(), 2);
  EXPECT_EQ(cluster.verify_bucket()->intact_take_count, 2);
}

TEST(ArchiveGuardTest, WaitsForAnOperatorIfTakesHaveMovedAndNoRecordExists) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  remove_registration(cluster);
  cluster.start_coordinators();
  cluster.run_for(5s);
  ArchivingClient& client = *cluster.coordinators[0]->client;
  EXPECT_TRUE(cluster.wait_for(client.get_manifest(take_id)).has_error(ErrorCode::kUnavailable));
  put_archive_key(cluster, "new");
  cluster.run_for(2s);
  EXPECT_TRUE(cluster.wait_for(client.get_manifest(take_id)));
}

/// The parameter makes the new bucket an outdated copy, and not an empty one.
class ArchiveBucketChange : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(, ArchiveBucketChange, testing::Bool());

TEST_P(ArchiveBucketChange, GivesTheNewBucketAllThatTheStoresHave) {
  ArchiveCluster cluster;
  store::StoreClient& client = cluster.get_client();
  std::vector<TakeId> take_ids{cluster.record_take(), cluster.record_take()};
  cluster.start_coordinators({.location = "first"});
  cluster.run_for(5s);
  const BucketObjects copy = cluster.bucket.objects;
  take_ids.push_back(cluster.record_take());
  ASSERT_TRUE(cluster.upload_range(take_ids[0], 30, 40));
  ASSERT_TRUE(cluster.wait_for(store::revoke_link(client, take_ids[0], 0, 7)));
  ASSERT_TRUE(cluster.wait_for(client.delete_take(take_ids[1])));
  ASSERT_TRUE(cluster.wait_for(client.erase_user("user-2")));
  cluster.run_for(15s);
  const std::string expected = cluster.restore_cluster()->describe_answers(take_ids);

  cluster.bucket.objects = GetParam() ? copy : BucketObjects();
  cluster.start_coordinators({.location = "second"});
  if (!GetParam()) put_archive_key(cluster, "new");
  cluster.run_for(10s);
  EXPECT_THAT(cluster.find_objects("user-2"), IsEmpty());
  EXPECT_EQ(cluster.find_objects("/annotations-").size(), 1);
  EXPECT_EQ(cluster.restore_cluster()->describe_answers(take_ids), expected);
}

TEST(RepeatedComparison, CopiesEarlierTakesWhenArchivingResumes) {
  ArchiveCluster cluster;
  const std::vector<TakeId> take_ids{cluster.record_take(), cluster.record_take()};
  cluster.start_coordinators({});
  cluster.run_for(5s);
  const std::string expected = cluster.restore_cluster()->describe_answers(take_ids);
  cluster.stop_coordinators();
  std::erase_if(cluster.bucket.objects, [](const auto& object) {
    return object.first.starts_with("archive/t") || object.first.starts_with("archive/users/") ||
           object.first.starts_with(kCopiesPrefix);
  });
  cluster.start_coordinators({});
  cluster.run_for(10s);
  EXPECT_EQ(cluster.verify_bucket()->intact_take_count, 2);
  EXPECT_EQ(cluster.restore_cluster()->describe_answers(take_ids), expected);
}

TEST(RepeatedComparison, RepairsAnOlderBucketAtTheSameLocationAtAStartOrWithinADay) {
  for (const bool restarts : {true, false}) {
    SCOPED_TRACE(restarts);
    ArchiveCluster cluster;
    std::vector<TakeId> take_ids{cluster.record_take(), cluster.record_take()};
    cluster.start_coordinators({});
    cluster.run_for(5s);
    const BucketObjects backup = cluster.bucket.objects;
    take_ids.push_back(cluster.record_take());
    ASSERT_TRUE(cluster.wait_for(cluster.get_client().delete_take(take_ids[1])));
    ASSERT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-2")));
    cluster.run_for(15s);
    const std::string expected = cluster.restore_cluster()->describe_answers(take_ids);

    cluster.bucket.objects = backup;
    if (restarts) {
      cluster.start_coordinators({});
    } else {
      cluster.advance_coordinator_clocks(24h);
    }
    cluster.run_for(10s);
    EXPECT_THAT(cluster.find_objects("user-2"), IsEmpty());
    EXPECT_EQ(cluster.restore_cluster()->describe_answers(take_ids), expected);
  }
}

TEST(RepeatedComparison, VisitsEachTakeOnceAndAtMostTwentyASecond) {
  ArchiveCluster cluster;
  constexpr size_t kTakeCount = 70;
  for (size_t count = 0; count < kTakeCount; ++count) cluster.record_take(2);
  cluster.start_coordinator(0, {});
  cluster.run_for(15s);
  std::erase_if(cluster.bucket.objects,
                [](const auto& object) { return object.first.starts_with(kCopiesPrefix); });
  cluster.start_coordinator(0, {});
  size_t visited_count = 0;
  for (int second = 0; second < 15; ++second) {
    cluster.run_for(1s);
    const size_t previous_count =
        std::exchange(visited_count, cluster.find_objects(kCopiesPrefix).size());
    EXPECT_LE(visited_count - previous_count, 20);
  }
  EXPECT_EQ(visited_count, kTakeCount);
  cluster.bucket.request_counts.clear();
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.bucket.request_counts.contains(simulator::Bucket::Request::Kind::kList));
}

TEST(ArchiveGuardTest, RefusesTheFormerBucketOnceItsCopyIsInUse) {
  ArchiveCluster cluster;
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({cluster.record_take()}));
  const BucketObjects former_objects = cluster.bucket.objects;
  cluster.start_coordinators();
  cluster.run_for(3s);

  cluster.bucket.objects = former_objects;
  cluster.start_coordinators();
  const TakeId take_id = cluster.record_take();
  EXPECT_FALSE(cluster.wait_until_moved({take_id}, 20s));
  EXPECT_EQ(cluster.bucket.objects, former_objects);
  EXPECT_TRUE(cluster.coordinators[0]->client->get_archive_status().is_unavailable);
  EXPECT_FALSE(cluster.wait_for(cluster.get_client().erase_user("user-2")));

  // As for a backup of a bucket that is gone.
  put_archive_key(cluster, "new");
  EXPECT_TRUE(cluster.wait_until_moved({take_id}));
}

TEST(ArchiveGuardTest, WithoutAnArchiveRefusesAnotherBucketOnceOneIsUsed) {
  ArchiveCluster cluster;
  disconnect_archive_reader(cluster);
  std::optional<PlainCoordinator> plain(cluster);
  EXPECT_TRUE(cluster.wait_for(plain->guard.get_store()->get_object("songs/a"))
                  .has_error(ErrorCode::kNotFound));
  cluster.run_for(70s);
  EXPECT_THAT(cluster.bucket.objects, IsEmpty());
  ASSERT_TRUE(cluster.wait_for(plain->guard.get_store()->put_object("songs/a", "a")));

  BucketObjects real_objects = std::exchange(cluster.bucket.objects, {});
  for (const bool restarts : {false, true}) {
    if (restarts) plain.emplace(cluster);
    objects::ObjectStore& store = *plain->guard.get_store();
    EXPECT_TRUE(cluster.wait_for(store.get_object("songs/a")).has_error(ErrorCode::kUnavailable));
    EXPECT_TRUE(cluster.wait_for(store.list_objects("songs/")).has_error(ErrorCode::kUnavailable));
    EXPECT_FALSE(cluster.wait_for(store.put_object("songs/b", "b")));
    EXPECT_FALSE(cluster.wait_for(plain->guard.confirm_removal()));
    EXPECT_FALSE(plain->guard.is_usable());
    EXPECT_THAT(cluster.bucket.objects, IsEmpty());
  }
  cluster.bucket.objects = std::move(real_objects);
  cluster.run_for(6s);
  EXPECT_EQ(*cluster.wait_for(plain->guard.get_store()->get_object("songs/a")), "a");
  EXPECT_TRUE(cluster.wait_for(plain->guard.confirm_removal()));
  EXPECT_TRUE(plain->guard.is_usable());
}

TEST(ArchiveGuardTest, RegistersTheSongsOfAnEarlierRelease) {
  ArchiveCluster cluster(1, {}, {{"songs/a", "a"}});
  disconnect_archive_reader(cluster);
  const PlainCoordinator plain(cluster);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_map()->object_store().id(),
            *parse_archive_id(cluster.bucket.objects.at(kIdentityKey)));
}

TEST(ArchiveGuardTest, TheFirstReadAndRemovalWithAnEmptyBucketOrNoneNeedNoEtcd) {
  for (const bool has_object_store : {false, true}) {
    SCOPED_TRACE(has_object_store);
    ArchiveCluster cluster;
    disconnect_archive_reader(cluster);
    PlainCoordinator plain(cluster, has_object_store);
    cluster.run_for(500ms);
    cluster.simulation.network.add_partition({"plain"}, {"etcd-0", "etcd-1", "etcd-2"});
    cluster.run_for(70s);
    EXPECT_TRUE(cluster.wait_for(plain.guard.confirm_removal()));
    if (has_object_store) {
      EXPECT_TRUE(cluster.wait_for(plain.guard.get_store()->list_objects("songs/")));
    }
  }
}

TEST(ArchiveGuardTest, AFullBucketOfAnEarlierReleaseAllowsReadsAndRemovals) {
  ArchiveCluster cluster(1, {}, {{"songs/a", "a"}, {"songs/b", "b"}});
  disconnect_archive_reader(cluster);
  using Request = simulator::Bucket::Request;
  cluster.bucket.request_hook = [](const Request& request) -> Status {
    if (request.kind != Request::Kind::kPut && request.kind != Request::Kind::kPutIfAbsent)
      return {};
    return Error{ErrorCode::kUnavailable, "no space left on device"};
  };
  PlainCoordinator plain(cluster);
  objects::ObjectStore& store = *plain.guard.get_store();
  EXPECT_TRUE(cluster.wait_for(store.get_object("songs/a")));
  EXPECT_TRUE(cluster.wait_for(store.delete_object("songs/a")));
  EXPECT_TRUE(cluster.wait_for(store.get_object("songs/a")).has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(cluster.wait_for(plain.guard.confirm_removal()));
  cluster.run_for(10s);
  EXPECT_FALSE(plain.guard.is_usable());
  EXPECT_FALSE(cluster.get_map()->has_object_store());

  cluster.bucket.request_hook = nullptr;
  cluster.run_for(10s);
  EXPECT_TRUE(plain.guard.is_usable());
  EXPECT_NE(cluster.get_map()->object_store().claim_id(), 0);
}

TEST(ArchiveGuardTest, TheFirstSongNeedsNoQuorumOfStores) {
  ArchiveCluster cluster;
  disconnect_archive_reader(cluster);
  PlainCoordinator plain(cluster);
  cluster.run_for(2s);
  for (const size_t index : {0, 1}) cluster.kill_store(index);
  const Status status = cluster.wait_for(plain.guard.get_store()->put_object("songs/a", "a"));
  EXPECT_KNOWN_ISSUE("MISS-358", EXPECT_TRUE(status));
}

TEST(ArchiveGuardTest, AnObjectStoreThatWasGivenUpDoesNotReturnWithARecovery) {
  ArchiveCluster cluster;
  disconnect_archive_reader(cluster);
  std::optional<PlainCoordinator> plain(cluster);
  ASSERT_TRUE(cluster.wait_for(plain->guard.get_store()->put_object("songs/a", "a")));
  plain.emplace(cluster, false);
  cluster.run_for(2s);
  put_archive_key(cluster, "new");
  cluster.run_for(15s);
  EXPECT_EQ(cluster.simulation.etcd.get_key_space().get_entry("/cuckoo/v2/archive").revision, 0);
  cluster.replace_etcd();
  cluster.run_for(70s);
  plain.emplace(cluster, false);
  EXPECT_TRUE(cluster.wait_for(plain->guard.confirm_removal()));
}

TEST(ArchiveGuardTest, ConfirmsNoRemovalThatCannotReachTheArchive) {
  ArchiveCluster cluster;
  EXPECT_TRUE(cluster.wait_for(PlainCoordinator(cluster, false).guard.confirm_removal()));
  cluster.record_take();
  cluster.start_coordinators({});
  cluster.run_for(5s);
  for (const bool has_object_store : {false, true}) {
    PlainCoordinator plain(cluster, has_object_store);
    const Status status = cluster.wait_for(plain.guard.confirm_removal());
    ASSERT_TRUE(status.has_error(ErrorCode::kUnknownOutcome));
    EXPECT_THAT(status.error().message, HasSubstr("this coordinator's settings lack"));
  }
}

TEST(ArchiveGuardTest, ARestoredClusterGivesNoAnswerWithoutTheArchiveSetting) {
  ArchiveCluster former_cluster;
  const TakeId take_id = former_cluster.record_take();
  former_cluster.start_coordinators();
  ASSERT_TRUE(former_cluster.wait_until_moved({take_id}));
  const std::unique_ptr<ArchiveCluster> cluster = former_cluster.restore_cluster();
  const PlainCoordinator plain(*cluster);
  cluster->run_for(10s);
  store::StoreClient& client = *cluster->plain_client;
  EXPECT_TRUE(cluster->wait_for(client.get_manifest(take_id)).has_error(ErrorCode::kUnavailable));
  EXPECT_TRUE(cluster->wait_for(client.list_all_takes("", 9)).has_error(ErrorCode::kUnavailable));
}

TEST(ArchiveGuardTest, AVersionedBucketGetsNoRenditionAndConfirmsNoRemoval) {
  ArchiveCluster cluster;
  cluster.bucket.faults.keeps_versions = true;
  PlainCoordinator plain(cluster);
  EXPECT_TRUE(cluster.wait_for(plain.guard.get_store()->put_object("songs/a", "a")));
  EXPECT_FALSE(cluster.wait_for(plain.guard.get_erasable_store()->put_object("renditions/a", "")));
  EXPECT_THAT(cluster.find_objects("renditions/"), IsEmpty());
  EXPECT_TRUE(
      cluster.wait_for(plain.guard.confirm_removal()).has_error(ErrorCode::kUnknownOutcome));
}

TEST(ArchiveGuardTest, ADeletionNoticesVersioningAtOnce) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  ASSERT_TRUE(cluster.verify_take(take_id));
  cluster.bucket.faults.keeps_versions = true;
  EXPECT_TRUE(cluster.wait_for(cluster.get_client().delete_take(take_id))
                  .has_error(ErrorCode::kUnknownOutcome));
}

/// Returns a take of the first placement group and one of the last.
std::vector<TakeId> record_takes_of_both_shares(ArchiveCluster& cluster) {
  return {cluster.record_take(20, true, TakeId{0xa1, 1}),
          cluster.record_take(20, true, TakeId{~RoomId{0xa1}, 1})};
}

TEST(ArchiverShare, OfACoordinatorThatCannotArchiveGoesToTheOthers) {
  for (const simulator::Network::HostSet& hosts :
       {simulator::Network::HostSet{"store-0", "store-1", "store-2"}, {"bucket"}}) {
    ArchiveCluster cluster;
    cluster.start_coordinators();
    cluster.run_for(5s);
    cluster.simulation.network.add_partition({"coordinator-1"}, hosts);
    EXPECT_TRUE(cluster.wait_until_moved(record_takes_of_both_shares(cluster),
                                         hosts.contains("bucket") ? 90s : 20s));
    EXPECT_FALSE(cluster.coordinators[0]->client->get_archive_status().is_unavailable);
    EXPECT_TRUE(cluster.coordinators[1]->client->get_archive_status().is_unavailable);
  }
}

TEST(ArchiverShare, ACoordinatorWithoutTheArchiveSettingHasNone) {
  ArchiveCluster cluster;
  simulator::Node node(cluster.simulation, "coordinator-1");
  pb::NodeRecord record;
  record.set_id("coordinator-1");
  record.set_role(pb::NODE_ROLE_COORDINATOR);
  const cluster::NodeDirectory directory(node.get_environment(), record);
  cluster.start_coordinator(0, kMoveAtOnce);
  EXPECT_TRUE(cluster.wait_until_moved(record_takes_of_both_shares(cluster), 10s));
  node.process.kill();
}

}  // namespace
}  // namespace cuckoo::archive
