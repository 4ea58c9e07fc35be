#include <gmock/gmock.h>

#include "archive/layout.h"
#include "protocol/capture.h"
#include "store/client/take_catalog.h"
#include "tests/archive/archive_cluster.h"
#include "tests/known_issue.h"

namespace cuckoo::archive {
namespace {

using RequestKind = simulator::Bucket::Request::Kind;
using testing::IsEmpty;

TEST(ArchiveMove, GivesTheSameAnswersOnTheStoresInTheArchiveAndAfterARestore) {
  ArchiveCluster cluster;
  const TakeId revised = cluster.record_take();
  for (const uint32_t first_index : {30, 50}) {
    ASSERT_TRUE(cluster.upload_range(revised, first_index, first_index + 10));
    cluster.run_for(10s);
  }
  ASSERT_EQ(cluster.read_state(revised).revision(), 3);
  ASSERT_EQ(cluster.wait_for(cluster.get_client().erase_user("user-2"))->erased_take_count, 1);
  const TakeId deleted = cluster.record_take();
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().delete_take(deleted)));
  std::vector<TakeId> take_ids{revised, deleted, cluster.record_take(15'010),
                               cluster.record_take(20, true, {{revised.room_id, 10}}),
                               cluster.record_take(0)};
  const std::vector<TakeId> moving_ids = take_ids;
  take_ids.push_back(cluster.record_take(20, false, {{revised.room_id, 11}}));
  take_ids.push_back(cluster.draw_take_id());
  const std::string expected = cluster.describe_answers(take_ids);

  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved(moving_ids));
  EXPECT_TRUE(cluster.is_moved(revised));
  EXPECT_EQ(cluster.describe_answers(take_ids), expected);
  EXPECT_TRUE(cluster.verify_take(take_ids[2]));
  EXPECT_EQ(cluster.restore_cluster()->describe_answers(take_ids), expected);
  const auto report = cluster.verify_bucket();
  EXPECT_EQ(report->intact_take_count, 5);
  EXPECT_EQ(report->revision_count, 7);
}

TEST(ArchiveMove, TakesTheDocumentedNumberOfRequests) {
  ArchiveCluster cluster;
  cluster.start_coordinators();
  cluster.run_for(5s);
  cluster.bucket.request_counts.clear();
  ASSERT_TRUE(cluster.wait_until_moved({cluster.record_take()}));
  cluster.run_for(5s);
  constexpr uint64_t kSingerCount = 2;
  constexpr uint64_t kIdentityReadCount = 3;
  const std::map<RequestKind, uint64_t> expected{
      {RequestKind::kPut, 2 + 3 * kSingerCount},
      {RequestKind::kPutIfAbsent, 1},
      {RequestKind::kGet, 2 + 3 * kSingerCount + kIdentityReadCount},
      {RequestKind::kList, 3}};
  EXPECT_EQ(cluster.bucket.request_counts, expected);
}

TEST(SlowArchiveMove, TwoCoordinatorsMove400TakesASecond) {
  constexpr size_t kTakeCount = 2000;
  ArchiveCluster cluster;
  for (size_t count = 0; count < kTakeCount; ++count) cluster.record_take(0);
  // A request takes 10 ms on average, and a write to a store waits for its next commit.
  cluster.bucket.faults = {.delay_probability = 1, .max_delay = 20ms};
  for (auto& store : cluster.stores) store.disk.set_sync_delay(25ms);
  const auto count_moves = [&] {
    return cluster.coordinators[0]->client->get_archive_status().moved_take_count +
           cluster.coordinators[1]->client->get_archive_status().moved_take_count;
  };
  simulator::World& world = cluster.simulation.world;
  cluster.start_coordinators();
  // The first pass starts after a second.
  cluster.run_for(1s);
  const Time start_time = world.get_true_time();
  ASSERT_TRUE(world.run_until([&] { return count_moves() >= kTakeCount; }, 1min));
  const double rate = kTakeCount / to_seconds(world.get_true_time() - start_time);
  RecordProperty("takes_per_second", static_cast<int>(rate));
  EXPECT_GT(rate, 400);
}

TEST(ArchiveMove, LeavesNothingToRepairOrCompare) {
  ArchiveCluster cluster(1, {.scrub_interval = 2s});
  const std::vector<TakeId> take_ids{cluster.record_take(), cluster.record_take()};
  cluster.run_for(2s);
  const auto old_image = cluster.stores[0].disk.copy_image();
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved(take_ids));
  cluster.run_for(5s);
  EXPECT_THAT(cluster.count_copies(), IsEmpty());
  cluster.start_store(1);
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_EQ(cluster.sum_metric(1, "cuckoo_store_compared_states_total"), 0);

  cluster.stores[0].disk.restore_image(old_image);
  ASSERT_TRUE(cluster.wait_until_settled());
  cluster.stores[2].disk.wipe_contents();
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_THAT(cluster.count_copies(), IsEmpty());
  cluster.advance_store_clocks(store::kUploadEnd);
  cluster.run_for(130s);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(cluster.sum_metric(index, "cuckoo_store_incomplete_takes"), 0);
    EXPECT_EQ(cluster.sum_metric(index, "cuckoo_store_corrupt_blobs_total"), 0);
    for (const auto& [key, entry] : cluster.stores[index].disk.copy_image())
      EXPECT_THAT("Ahipst", testing::HasSubstr(key.substr(0, 1)));
  }
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

TEST(ArchiveMove, WaitsForDurabilityTheKeepDurationAndLateUploads) {
  ArchiveCluster cluster;
  const TakeId complete = cluster.record_take();
  const TakeId incomplete = cluster.record_take(20, false);
  cluster.start_coordinators({.is_durable = false, .keep_duration = 0s});
  cluster.run_for(20s);
  EXPECT_EQ(cluster.verify_bucket()->intact_take_count, 2);
  EXPECT_TRUE(cluster.has_three_copies());

  cluster.start_coordinators({.is_durable = true, .keep_duration = 1h});
  cluster.advance_coordinator_clocks(55min);
  cluster.run_for(20s);
  EXPECT_TRUE(cluster.has_three_copies());
  cluster.advance_coordinator_clocks(protocol::kUploadPeriod);
  EXPECT_TRUE(cluster.wait_until_moved({complete}));
  EXPECT_FALSE(cluster.wait_until_moved({incomplete}, 130s));
  cluster.advance_coordinator_clocks(24h);
  EXPECT_TRUE(cluster.wait_until_moved({incomplete}, 130s));
  EXPECT_TRUE(cluster.verify_takes({complete, incomplete}));
}

TEST(SlowArchiveMove, KeepsTheReplicasUntilEveryObjectReadsBack) {
  for (const char* name : {".opus", "member-1-", "archive/users/", "archive/times/", "revision-"}) {
    for (const bool is_removed : {false, true}) {
      SCOPED_TRACE(testing::Message() << name << is_removed);
      ArchiveCluster cluster;
      const TakeId take_id = cluster.record_take();
      cluster.start_coordinators({});
      cluster.run_for(5s);
      const auto object = std::ranges::find_if(cluster.bucket.objects, [&](const auto& entry) {
        return entry.first.find(name) != std::string::npos;
      });
      const std::string key = object->first;
      if (is_removed || object->second.empty()) {
        cluster.bucket.objects.erase(key);
      } else {
        object->second[object->second.size() / 2] ^= 1;
      }
      const auto report = cluster.verify_bucket();
      EXPECT_EQ(report->damaged_take_count, 1);
      // The bucket acknowledges that object's writes and loses them.
      const auto damaged_objects = cluster.bucket.objects;
      cluster.bucket.request_hook = [&](const auto&) {
        cluster.bucket.objects.erase(key);
        if (damaged_objects.contains(key)) cluster.bucket.objects[key] = damaged_objects.at(key);
        return Status();
      };
      cluster.start_coordinators();
      cluster.run_for(20s);
      EXPECT_TRUE(cluster.has_three_copies());

      cluster.bucket.request_hook = nullptr;
      // The runbook's step for a document that the archive never replaces.
      if (std::string_view(name) == "revision-") cluster.bucket.objects.erase(key);
      EXPECT_TRUE(cluster.wait_until_moved({take_id}, 2min));
      EXPECT_TRUE(cluster.verify_take(take_id));
    }
  }
}

TEST(SlowArchiveMove, SurvivesAKillAtEachRequest) {
  for (int fatal_count = 1;; ++fatal_count) {
    SCOPED_TRACE(fatal_count);
    ArchiveCluster cluster;
    const TakeId take_id = cluster.record_take();
    int request_count = 0;
    cluster.bucket.request_hook = [&](const auto&) {
      ++request_count;
      return Status();
    };
    cluster.start_coordinators();
    const bool is_killed =
        cluster.simulation.world.run_until([&] { return request_count >= fatal_count; }, 10s);
    cluster.start_coordinators();
    ASSERT_TRUE(cluster.verify_take(take_id));
    ASSERT_TRUE(cluster.wait_until_moved({take_id}));
    ASSERT_TRUE(cluster.verify_take(take_id));
    if (!is_killed) break;
  }
}

TEST(SlowArchiveMove, KeepsAnUploadThatArrivesAtAnyPointOfTheMove) {
  for (Duration delay = 0ms; delay < 40ms; delay += 1ms) {
    SCOPED_TRACE(delay.count());
    ArchiveCluster cluster;
    const TakeId take_id = cluster.record_take();
    bool is_verifying = false;
    cluster.bucket.request_hook = [&](const auto& request) {
      is_verifying |= request.kind == RequestKind::kGet && request.key.ends_with(".opus");
      return Status();
    };
    cluster.start_coordinators();
    ASSERT_TRUE(cluster.simulation.world.run_until([&] { return is_verifying; }));
    cluster.run_for(delay);
    std::ignore = cluster.upload_range(take_id, 30, 40);
    ASSERT_TRUE(cluster.wait_until_moved({take_id}));
    ASSERT_TRUE(cluster.verify_take(take_id));
  }
}

TEST(ArchiveMove, FrozenReplicaRefusesChunksEvenIfItMissedTheSeal) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 10);
  ASSERT_TRUE(cluster.wait_until_saved());
  for (size_t index = 0; index < 3; ++index) {
    auto fence = store::make_take_message<pb::FenceRequest>(take_id);
    fence.set_group_epoch(store::get_group(*cluster.get_map(), take_id.room_id).epoch());
    fence.set_freezes_take(true);
    ASSERT_TRUE(cluster.wait_for(cluster.call_store<pb::TakeStateResponse>(index, fence, 1s)));
  }
  cluster.append_range(take_id, 10, 20);
  EXPECT_FALSE(cluster.wait_until_saved(5s));
}

TEST(ArchiveMove, MergesAChunkThatOnlyAReplicaOutsideTheLastSealHas) {
  for (const bool has_expired : {false, true}) {
    ArchiveCluster cluster;
    const TakeId take_id = cluster.record_take();
    cluster.run_for(2s);
    const store::FrameId frame{take_id, 2, take_id.number, 50};
    ASSERT_TRUE(cluster.append_to_replica(0, frame));
    cluster.kill_store(0);
    cluster.start_coordinators();
    ASSERT_TRUE(cluster.wait_until_moved({take_id}));
    if (has_expired) {
      cluster.advance_store_clocks(store::kUploadEnd);
      cluster.run_for(130s);
    }
    cluster.start_store(0);
    cluster.run_for(1min);
    EXPECT_THAT(cluster.count_copies(), IsEmpty());
    EXPECT_THAT(*cluster.restore_cluster()->read_take(take_id), testing::Contains(frame));
  }
}

TEST(ArchiveMove, LeavesATakeWithALostChunkOnTheStores) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 10);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.run_for(1s);
  const auto old_image = cluster.stores[0].disk.copy_image();
  for (auto& store : cluster.stores) store.disk.truncate_blobs(1);
  cluster.wait_for(cluster.start_seal(store::make_description(take_id, 10)));
  cluster.advance_coordinator_clocks(9 * 24h);
  cluster.start_coordinators();
  ASSERT_FALSE(cluster.wait_until_moved({take_id}, 70s));
  EXPECT_EQ(cluster.verify_bucket()->intact_take_count, 1);

  cluster.stores[0].disk.restore_image(old_image);
  EXPECT_TRUE(cluster.wait_until_moved({take_id}, 5min));
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(ArchiveMove, ServesAndMovesATakeThatIsDamagedOnAllStoresAfterItsCopy) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinators({});
  cluster.run_for(5s);
  for (auto& store : cluster.stores) store.disk.truncate_blobs(1 << 20);
  EXPECT_TRUE(cluster.wait_for(cluster.plain_client->read_stem(take_id, 1, {}))
                  .has_error(ErrorCode::kDataLoss));
  EXPECT_TRUE(cluster.verify_take(take_id));
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(ArchiveMove, NoRevisionFollowsAFinalManifest) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  const auto request = store::make_take_message<pb::FinalizeTakeRequest>(take_id);
  ASSERT_TRUE(cluster.wait_for(cluster.call_store<pb::Empty>(0, request, 5s)));
  pb::TakeDescription description = store::make_description(take_id, 20);
  description.add_participants()->set_member_id(3);
  cluster.wait_for(cluster.start_seal(description));
  EXPECT_EQ(cluster.read_state(take_id).revision(), 1);
}

TEST(ArchiveUpload, MakesTheRevisionThatTheStoresWould) {
  ArchiveCluster resident;
  ArchiveCluster moved;
  const TakeId take_id = resident.record_take();
  ASSERT_EQ(moved.record_take(), take_id);
  moved.start_coordinators();
  ASSERT_TRUE(moved.wait_until_moved({take_id}));
  const std::unique_ptr<ArchiveCluster> restored = moved.restore_cluster();

  store::TakeAddition addition{take_id, store::make_description(take_id, 0).participants(0)};
  addition.is_take_finished = true;
  addition.frames = {{{1, 25}, "b"}, {{1, 25}, "a"}, {{1, 3}, "stored already"}, {{2, 0}, ""}};
  pb::CaptureDeclaration& declaration = *addition.participant.add_declarations();
  declaration.set_version(1);
  for (uint32_t index = 0; index < 30; ++index)
    protocol::append_position(*declaration.mutable_ranges(), 1, index);
  for (ArchiveCluster* cluster : {&resident, &moved, restored.get()}) {
    for (int count = 0; count < 2; ++count)
      ASSERT_TRUE(cluster->wait_for(cluster->get_client().add_to_take(addition)));
    cluster->run_for(70s);
    const auto events = cluster->simulation.etcd.get_key_space().get_range(
        {.prefix = cluster::kEventSegmentPrefix + format_take_id(take_id)});
    EXPECT_EQ(events->entries.size(), 1);
  }
  const std::string expected = resident.describe_answers({take_id});
  EXPECT_THAT(expected, testing::HasSubstr("missing_ranges"));
  EXPECT_EQ(moved.describe_answers({take_id}), expected);
  pb::Manifest manifest = *restored->wait_for(restored->get_client().get_manifest(take_id));
  EXPECT_EQ(manifest.revision(), 1 + kRestoredRevisionStep);
  manifest.set_revision(2);
  EXPECT_THAT(expected, testing::StartsWith(manifest.ShortDebugString() + "\n"));
  const auto read_stem = [&](ArchiveCluster& cluster) {
    return cluster.wait_for(cluster.get_client().read_stem(take_id, 1, {}))->ShortDebugString();
  };
  EXPECT_EQ(read_stem(*restored), read_stem(resident));
}

TEST(ArchiveUpload, KeepsBothOfTwoConcurrentUploads) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  store::TakeAddition addition{take_id, store::make_description(take_id, 0).participants(0)};
  addition.frames = {{{1, 40}, "other"}};
  auto other_upload = cluster.coordinators[0]->client->add_to_take(addition);
  ASSERT_TRUE(cluster.upload_range(take_id, 30, 31));
  ASSERT_TRUE(cluster.wait_for(other_upload));
  const auto manifest = cluster.wait_for(cluster.get_client().get_manifest(take_id));
  EXPECT_EQ(manifest->revision(), 3);
  EXPECT_EQ(manifest->stems(0).frame_count(), 22);
}

TEST(ArchiveOutage, DelaysOnlyWhatNeedsTheBucket) {
  ArchiveCluster cluster;
  const TakeId moved = cluster.record_take();
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({moved}));
  cluster.bucket.faults.is_down = true;
  const TakeId resident = cluster.record_take();
  EXPECT_TRUE(cluster.upload_range(resident, 30, 40));
  cluster.advance_coordinator_clocks(24h);
  cluster.run_for(2min);
  EXPECT_TRUE(cluster.coordinators[0]->client->get_archive_status().is_unavailable);
  store::StoreClient& client = cluster.get_client();
  EXPECT_TRUE(cluster.verify_take(resident));
  EXPECT_EQ(cluster.wait_for(client.list_room_takes(resident.room_id, "", 9))->manifests.size(), 1);
  EXPECT_TRUE(cluster.wait_for(client.get_manifest(moved)).has_error(ErrorCode::kUnavailable));
  EXPECT_TRUE(
      cluster.wait_for(client.list_user_takes("user-1", "", 9)).has_error(ErrorCode::kUnavailable));
  EXPECT_TRUE(cluster.upload_range(moved, 30, 40).has_error(ErrorCode::kUnavailable));

  cluster.bucket.faults.is_down = false;
  EXPECT_TRUE(cluster.wait_until_moved({resident}, 3min));
  EXPECT_TRUE(cluster.verify_takes({moved, resident}));
  EXPECT_FALSE(cluster.coordinators[0]->client->get_archive_status().is_unavailable);
}

TEST(ArchiveOutage, DoesNotAffectTakesOnTheStoresAfterOneStoreRestarts) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  cluster.run_for(2s);
  cluster.start_store(0);
  ASSERT_TRUE(cluster.wait_until_settled());
  cluster.bucket.faults.is_down = true;
  // The restarted store is then in the first quorum.
  cluster.stores[1].node->process.stall_for(100ms);
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(ArchiveOutage, OfASilentBucketBrieflyDelaysTakesOnTheStoresAfterOneStoreRestarts) {
  ArchiveCluster cluster;
  store::StoreClient& client = cluster.get_client();
  const TakeId take_id = cluster.record_take();
  cluster.run_for(2s);
  cluster.start_store(0);
  ASSERT_TRUE(cluster.wait_until_settled());
  cluster.stores[1].node->process.stall_for(100ms);
  cluster.bucket.faults = {.delay_probability = 1};
  const Time start_time = cluster.simulation.world.get_true_time();
  EXPECT_EQ(cluster.wait_for(client.list_room_takes(take_id.room_id, "", 9))->manifests.size(), 1);
  EXPECT_LT(cluster.simulation.world.get_true_time() - start_time, 3s);
}

TEST(ArchiveOutage, DoesNotAffectTakesOnTheStoresIfASecondStoreRestartsOrIsDown) {
  for (const bool is_down : {false, true}) {
    ArchiveCluster cluster;
    const TakeId take_id = cluster.record_take();
    cluster.run_for(2s);
    cluster.start_store(0);
    ASSERT_TRUE(cluster.wait_until_settled());
    cluster.kill_store(1);
    if (!is_down) {
      cluster.start_store(1);
      ASSERT_TRUE(cluster.wait_until_settled());
    }
    cluster.bucket.faults.is_down = true;
    EXPECT_KNOWN_ISSUE("MISS-182", EXPECT_TRUE(cluster.verify_take(take_id)));
    cluster.bucket.faults.is_down = false;
    EXPECT_TRUE(cluster.verify_take(take_id));
  }
}

TEST(ArchiveSettings, NewCoordinatorDoesNotListFromAnotherBucketBeforeItsFirstCheck) {
  ArchiveCluster cluster;
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({cluster.record_take()}));
  cluster.bucket.objects.clear();
  cluster.start_coordinators();
  cluster.run_for(100ms);
  EXPECT_TRUE(cluster.wait_for(cluster.coordinators[0]->client->list_user_takes("user-1", "", 9))
                  .has_error(ErrorCode::kUnavailable));
}

TEST(ArchiveSettings, RecoveredClusterAdoptsAnEmptyBucketOnlyOnRequest) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  auto objects = std::exchange(cluster.bucket.objects, {});
  cluster.replace_etcd();
  cluster.run_for(70s);
  const auto list_takes = [&] {
    return cluster.wait_for(cluster.get_client().list_user_takes("user-1", "", 9));
  };
  EXPECT_THAT(cluster.bucket.objects, IsEmpty());
  EXPECT_TRUE(list_takes().has_error(ErrorCode::kUnavailable));

  cluster.bucket.objects = std::move(objects);
  cluster.run_for(2s);
  ASSERT_TRUE(list_takes());
  EXPECT_EQ(list_takes()->manifests.size(), 1);
  EXPECT_TRUE(cluster.verify_take(take_id));

  cluster.bucket.objects.clear();
  ASSERT_TRUE(
      cluster.simulation.etcd.get_key_space().commit({.puts = {{"/cuckoo/v2/archive", "new"}}}));
  cluster.run_for(70s);
  EXPECT_TRUE(cluster.wait_until_moved({cluster.record_take()}));
}

TEST(ArchiveSettings, RefusesABucketThatKeepsVersions) {
  ArchiveCluster cluster;
  cluster.bucket.faults.keeps_versions = true;
  cluster.record_take();
  cluster.start_coordinators();
  cluster.run_for(20s);
  EXPECT_THAT(cluster.find_objects(kTakesPrefix), IsEmpty());
  EXPECT_TRUE(cluster.has_three_copies());
  EXPECT_FALSE(cluster.wait_for(cluster.get_client().erase_user("user-1")));
  EXPECT_FALSE(cluster.verify_bucket());
}

TEST(ArchiveSettings, AnotherBucketOrNoneGivesErrorsAndNotAbsence) {
  ArchiveCluster cluster;
  const TakeId take_id = cluster.record_take();
  cluster.start_coordinators();
  ASSERT_TRUE(cluster.wait_until_moved({take_id}));
  cluster.bucket.objects.clear();
  EXPECT_TRUE(cluster.wait_for(cluster.get_client().get_manifest(take_id))
                  .has_error(ErrorCode::kUnavailable));
  cluster.run_for(70s);
  const TakeId later_take_id = cluster.record_take();
  EXPECT_FALSE(cluster.wait_until_moved({later_take_id}, 20s));
  EXPECT_THAT(cluster.bucket.objects, IsEmpty());
  const store::TakeAddition addition{take_id, store::make_description(take_id, 0).participants(0)};
  for (store::StoreClient* client : {&cluster.get_client(), cluster.plain_client.get()}) {
    const auto is_unavailable = [&](auto call) {
      return cluster.wait_for(call).has_error(ErrorCode::kUnavailable);
    };
    EXPECT_TRUE(is_unavailable(client->get_manifest(take_id)));
    EXPECT_TRUE(is_unavailable(client->is_take_deleted(take_id)));
    EXPECT_TRUE(is_unavailable(client->add_to_take(addition)));
    EXPECT_TRUE(is_unavailable(client->delete_take(take_id)));
    EXPECT_TRUE(is_unavailable(client->list_room_takes(take_id.room_id, "", 9)));
    EXPECT_TRUE(is_unavailable(client->list_user_takes("user-1", "", 9)));
    EXPECT_FALSE(cluster.wait_for(client->erase_user("user-1")));
  }
}

}  // namespace
}  // namespace cuckoo::archive
