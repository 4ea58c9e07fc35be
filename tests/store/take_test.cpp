// Saving, sealing, reading, listing and deleting takes on healthy stores.

#include <gmock/gmock.h>

#include <ranges>

#include "store/client/blob_format.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Range = std::array<uint32_t, 3>;

std::vector<Range> to_ranges(const google::protobuf::RepeatedPtrField<pb::FrameRange>& messages) {
  std::vector<Range> ranges;
  for (const pb::FrameRange& range : messages) {
    ranges.push_back({range.segment(), range.first_frame_index(), range.frame_count()});
  }
  return ranges;
}

/// Follows the page tokens of `list_page` to the end.
std::vector<TakeId> list_all_takes(
    StoreCluster& cluster, const std::function<Future<Result<TakePage>>(std::string)>& list_page) {
  std::vector<TakeId> take_ids;
  std::string page_token;
  do {
    const Result<TakePage> page = cluster.wait_for(list_page(page_token));
    for (const pb::Manifest& manifest : page->manifests) {
      take_ids.push_back({manifest.description().room_id(), manifest.description().number()});
    }
    page_token = page->next_page_token;
  } while (!page_token.empty());
  return take_ids;
}

TEST(Take, FrameIsOnTwoDisksWhenAcknowledged) {
  StoreCluster cluster;
  cluster.stores[0].disk.set_sync_delay(100ms);
  cluster.stores[1].disk.set_sync_delay(1s);
  cluster.append_range(cluster.draw_take_id(), 0, 10);
  ASSERT_TRUE(cluster.wait_until_saved(500ms));
  EXPECT_EQ(cluster.get_copy_count_range(), std::pair(2UL, 2UL));
}

TEST(Take, BurstOfSealsWaitsAtTheStoreInsteadOfFailing) {
  StoreCluster cluster;
  const RoomId room_id = cluster.draw_take_id().room_id;
  // Rooms with adjacent ids have the same preferred sealer.
  constexpr uint32_t kTakeCount = 400;
  for (uint32_t index = 0; index < kTakeCount; ++index)
    cluster.append_range({room_id + index, 1}, 0, 1);
  ASSERT_TRUE(cluster.wait_until_saved());
  std::vector<Future<Status>> seals;
  seals.reserve(kTakeCount);
  for (uint32_t index = 0; index < kTakeCount; ++index)
    seals.push_back(cluster.get_writer().seal_take(make_description({room_id + index, 1}, 1)));
  for (Future<Status>& seal : seals) {
    const Status status = cluster.wait_for(std::move(seal));
    ASSERT_TRUE(status) << status.error().message;
  }
}

/// Returns the serialized first stem and the duration of the seal, which starts after `delay`.
std::pair<std::string, Duration> seal_long_take(Duration delay, bool has_late_frame) {
  constexpr uint32_t kEndIndex = 200 * kBlockFrames;
  StoreCluster cluster;
  const TakeId take_id = cluster.draw_take_id();
  for (uint32_t index = has_late_frame ? 256 : 0; index < kEndIndex; index += 256) {
    cluster.append_range(take_id, index, index + 1);
  }
  cluster.run_for(delay);
  if (has_late_frame) cluster.append_range(take_id, 0, 1);
  EXPECT_TRUE(cluster.wait_until_saved());
  const Time start_time = cluster.simulation.world.get_true_time();
  cluster.wait_for(cluster.start_seal(make_description(take_id, kEndIndex)));
  const Duration duration = cluster.simulation.world.get_true_time() - start_time;
  EXPECT_TRUE(cluster.verify_take(take_id));
  return {
      cluster.wait_for(cluster.get_client().get_manifest(take_id))->stems(0).SerializeAsString(),
      duration};
}

TEST(Take, HashingDuringTheRecordingShortensTheSealAndKeepsItsResult) {
  const auto [expected_stem, full_duration] = seal_long_take(0s, false);
  const auto [stem, duration] = seal_long_take(10s, false);
  EXPECT_EQ(stem, expected_stem);
  EXPECT_LT(duration, full_duration / 2);
  EXPECT_EQ(seal_long_take(10s, true).first, expected_stem);
}

TEST(Take, LongTakeReadsBackInPagesAndLeavesNothingInEtcd) {
  StoreCluster cluster;
  const auto count_keys = [&] {
    return cluster.simulation.etcd.get_key_space().get_range({"/"})->entries.size();
  };
  const size_t initial_key_count = count_keys();
  EXPECT_TRUE(cluster.verify_takes(cluster.record_takes(2, 3000)));
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.has_three_copies());
  EXPECT_EQ(count_keys(), initial_key_count + 2);  // The two room records.
}

TEST(Take, BusyWriterSavesWithin420MsAndADeclarationEndsTheWait) {
  StoreCluster cluster;
  std::vector<TakeId> take_ids(100);
  std::ranges::generate(take_ids, [&] { return cluster.draw_take_id(); });
  for (uint32_t frame_index = 0; frame_index < 100; ++frame_index) {
    for (const TakeId take_id : take_ids)
      cluster.append_range(take_id, frame_index, frame_index + 1);
    cluster.run_for(kFrameDuration);
  }
  const auto latencies = std::views::values(cluster.saved_frames);
  EXPECT_GT(std::ranges::max(latencies), 350ms);
  for (const TakeId take_id : take_ids) cluster.get_writer().append_declaration(take_id, 1, {}, 0);
  EXPECT_TRUE(cluster.wait_until_saved(70ms));
  EXPECT_LT(std::ranges::max(latencies), 420ms);
}

TEST(Take, DuplicatesCollapseAndBothPassesAndHolesAreListed) {
  StoreCluster cluster;
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 600, 900, 1);
  cluster.append_range(take_id, 10, 550, 0);
  cluster.append_range(take_id, 500, 550, 1);
  cluster.append_frame({take_id, 1, 7, 20});
  ASSERT_TRUE(cluster.wait_until_saved());
  pb::TakeDescription description = make_description(take_id, 1000);
  pb::Segment& second_pass = *description.mutable_segments(1);
  second_pass.set_sequence(7);
  second_pass.set_take_number(take_id.number);
  second_pass.set_start_frame_index(20);
  description.add_segments()->set_start_tick(1003);
  cluster.wait_for(cluster.start_seal(description));

  EXPECT_TRUE(cluster.verify_take(take_id));
  const auto manifest = cluster.wait_for(cluster.get_client().get_manifest(take_id));
  EXPECT_THAT(to_ranges(manifest->stems(0).ranges()),
              ElementsAre(Range{1, 10, 540}, Range{1, 600, 300}, Range{7, 20, 1}));
  EXPECT_THAT(to_ranges(manifest->stems(0).holes()),
              ElementsAre(Range{1, 0, 10}, Range{1, 550, 50}, Range{1, 900, 100}, Range{7, 21, 2}));
  const auto page = cluster.wait_for(cluster.get_client().read_stem(take_id, 1, {1, 549}, 2));
  ASSERT_EQ(page->frame_indexes_size(), 2);
  EXPECT_EQ(page->frame_indexes(0), 549);
  EXPECT_EQ(page->frame_indexes(1), 600);
  EXPECT_TRUE(page->has_more());
}

TEST(Take, FragmentedStemKeepsEveryFrameWithBoundedManifest) {
  StoreCluster cluster;
  const TakeId take_id = cluster.draw_take_id();
  for (uint32_t index = 0; index < 25'000; index += 2) cluster.append_frame({take_id, 1, 1, index});
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.wait_for(cluster.start_seal(make_description(take_id, 25'000)));
  EXPECT_TRUE(cluster.verify_take(take_id));
  const auto manifest = cluster.wait_for(cluster.get_client().get_manifest(take_id));
  EXPECT_TRUE(manifest->stems(0).are_ranges_truncated());
  EXPECT_EQ(manifest->stems(0).ranges_size(), 10'000);
  EXPECT_THAT(to_ranges(manifest->stems(1).holes()), ElementsAre(Range{1, 0, 25'000}));
}

TEST(Take, OpenAndUnknownTakesAreNotFound) {
  StoreCluster cluster;
  StoreClient& client = cluster.get_client();
  const TakeId finished_id = cluster.record_takes(1, 0)[0];
  const TakeId open_id = cluster.draw_take_id();
  cluster.append_range(open_id, 0, 10);
  ASSERT_TRUE(cluster.wait_until_saved());
  for (const TakeId take_id : {open_id, cluster.draw_take_id()}) {
    EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kNotFound));
    EXPECT_TRUE(cluster.wait_for(client.delete_take(take_id)).has_error(ErrorCode::kNotFound));
  }
  EXPECT_TRUE(cluster.verify_take(finished_id));
  EXPECT_TRUE(
      cluster.wait_for(client.read_stem(finished_id, 9, {})).has_error(ErrorCode::kNotFound));
}

TEST(Take, ConcurrentSealsChooseOneManifest) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    StoreCluster cluster(3, seed);
    const TakeId take_id = cluster.draw_take_id();
    cluster.append_range(take_id, 0, 20);
    ASSERT_TRUE(cluster.wait_until_saved());
    const Future<> first = cluster.start_seal(make_description(take_id, 20), 0);
    const Future<> second = cluster.start_seal(make_description(take_id, 30), 1);
    cluster.simulation.world.run_until([&] { return first.is_ready() || second.is_ready(); });
    const auto read_manifest = [&] {
      return cluster.wait_for(cluster.get_client().get_manifest(take_id))->DebugString();
    };
    const std::string expected = read_manifest();
    cluster.wait_for(first);
    cluster.wait_for(second);
    for (StoreCluster::Store& store : cluster.stores) {
      store.node->process.pause();
      EXPECT_EQ(read_manifest(), expected);
      store.node->process.resume();
    }
  }
}

TEST(Take, ReleasedRoomIsNotAcknowledged) {
  StoreCluster cluster;
  const TakeId released_id = cluster.draw_take_id();
  for (StoreCluster::Store& store : cluster.stores) store.node->process.pause();
  for (uint32_t index = 0; index < 30; index += 10) {  // In flight, in the backlog, and unsent.
    cluster.run_for(index * 100ms);
    cluster.append_range(released_id, index, index + 10);
  }
  cluster.append_range({released_id.room_id + 1, 1}, 0, 5);
  cluster.get_writer().release_room(released_id.room_id);
  for (StoreCluster::Store& store : cluster.stores) store.node->process.resume();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.saved_frames.size(), 10);
}

TEST(Take, ListsByRoomAndByUserInPages) {
  StoreCluster cluster(5);
  StoreClient& client = cluster.get_client();
  std::vector<TakeId> all_ids = cluster.record_takes(7);
  std::vector<TakeId> room_ids{all_ids[0]};
  for (uint32_t number = 2; number <= 6; ++number) {
    all_ids.push_back(room_ids.emplace_back(TakeId{room_ids[0].room_id, number}));
    cluster.wait_for(cluster.start_seal(make_description(room_ids.back(), 0)));
  }
  cluster.kill_store(2);
  std::ranges::reverse(all_ids);
  const auto list_room = [&](const std::string& token) {
    return client.list_room_takes(room_ids[0].room_id, token, 2);
  };
  const auto list_user = [&](const std::string& token) {
    return client.list_user_takes("user-2", token, 5);
  };
  EXPECT_EQ(list_all_takes(cluster, list_room), room_ids);
  EXPECT_EQ(list_all_takes(cluster, list_user), all_ids);
  EXPECT_TRUE(cluster.wait_for(client.list_user_takes("user-3", "", 5))->manifests.empty());
  EXPECT_TRUE(cluster.wait_for(list_user("*")).has_error(ErrorCode::kInvalidArgument));
  EXPECT_TRUE(
      cluster.wait_for(client.list_room_takes(1, "", 0)).has_error(ErrorCode::kInvalidArgument));
}

TEST(Take, SealsCauseNoTrafficOnStoresOfOtherGroups) {
  StoreCluster cluster(6);
  ASSERT_TRUE(cluster.wait_until_settled());
  const MapPointer map = cluster.get_map();
  RoomId room_id = 1;
  while (std::ranges::count(get_holders(get_group(*map, room_id)), find_store(*map, "store-5")) !=
         0) {
    room_id = cluster.draw_take_id().room_id;
  }
  const auto count_messages = [&](uint32_t seal_count) {
    const simulator::Network& network = cluster.simulation.network;
    const uint64_t initial_count = network.count_traffic().at("store-5").sent_message_count;
    for (uint32_t number = 1; number <= seal_count; ++number)
      cluster.start_seal(make_description({room_id, number}, 0));
    cluster.run_for(10s);
    return network.count_traffic().at("store-5").sent_message_count - initial_count;
  };
  const uint64_t idle_count = count_messages(0);
  EXPECT_LT(count_messages(100), idle_count + 50);
}

TEST(Take, WriterProbesFewOfManyStoresButNoticesTheLossOfItsOwn) {
  StoreCluster cluster(60);
  ASSERT_TRUE(cluster.wait_until_settled());
  const simulator::Network& network = cluster.simulation.network;
  const uint64_t initial_count = network.count_traffic().at("mixer-0").sent_message_count;
  for (int second = 0; second < 12; ++second) {
    ASSERT_TRUE(cluster.get_writer().is_writable(1));
    cluster.run_for(1s);
  }
  EXPECT_LT(network.count_traffic().at("mixer-0").sent_message_count - initial_count, 12 * 35);
  for (StoreCluster::Store& store : cluster.stores) store.node->process.pause();
  cluster.run_for(1200ms);
  EXPECT_FALSE(cluster.get_writer().is_writable(1));

  cluster.run_for(5s);
  const uint64_t outage_count = network.count_traffic().at("mixer-0").sent_message_count;
  cluster.run_for(6s);
  EXPECT_LT(network.count_traffic().at("mixer-0").sent_message_count - outage_count, 6 * 90);
}

TEST(Take, TwoStoresAreRefusedWithTheReason) {
  StoreCluster cluster(2);
  EXPECT_THAT(cluster.get_writer().get_refusal_reason(), HasSubstr("three running stores"));
  EXPECT_THAT(cluster.read_take({1, 1}).error().message, HasSubstr("three running stores"));
  cluster.add_store("");
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_writer().get_refusal_reason(), "");
}

}  // namespace
}  // namespace cuckoo::store
