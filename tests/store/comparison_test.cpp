// The comparison of take states by range digests, and disks that an earlier version has written.

#include "store/replica/range_digests.h"
#include "store/replica/take_table.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

using Image = harness::SimulatedDisk::Image;

/// Returns the records whose key starts with `tag`.
std::map<std::string, std::string> list_records(const StoreCluster::Store& store, char tag) {
  std::map<std::string, std::string> records;
  for (const auto& [key, entry] : store.disk.copy_image()) {
    if (key.starts_with(tag)) records[key] = entry.bytes;
  }
  return records;
}

void write_tombstones(StoreCluster& cluster, size_t index, const std::vector<TakeId>& take_ids) {
  const auto write_states = [&](DiskTransaction& transaction) {
    for (const TakeId take_id : take_ids) {
      auto state = make_take_message<pb::TakeState>(take_id);
      state.set_is_deleted(true);
      apply_state(transaction, state);
    }
  };
  ASSERT_TRUE(cluster.wait_for(cluster.stores[index].chunk_store->run_write(write_states)));
}

/// Half of the room ids share a prefix of 0 to 7 bytes with another one.
std::vector<TakeId> draw_take_ids(StoreCluster& cluster, size_t take_count) {
  std::vector<TakeId> take_ids{{0, 1}, {UINT64_MAX, UINT32_MAX}};
  while (take_ids.size() < take_count) {
    const TakeId take_id = take_ids.emplace_back(cluster.draw_take_id());
    const uint64_t difference = cluster.get_random()() >> 8 * cluster.get_random().draw_index(8);
    take_ids.push_back({take_id.room_id ^ difference, 2});
  }
  return take_ids;
}

bool wait_until_verified(StoreCluster& cluster, size_t index, Duration timeout) {
  return cluster.simulation.world.run_until(
      [&] { return cluster.sum_metric(index, "cuckoo_store_trust") == double{pb::TRUST_VERIFIED}; },
      timeout);
}

TEST(Comparison, CopiesEveryStateThatOnlyOneStoreHas) {
  StoreCluster cluster;
  std::vector<TakeId> shared_ids = draw_take_ids(cluster, 6000);
  // More than a page in one undivided range.
  for (uint32_t number = 1; number < 1500; ++number) shared_ids.push_back({7, number});
  for (size_t index = 0; index < 3; ++index) write_tombstones(cluster, index, shared_ids);
  for (const size_t take_count : {4, 3000}) {
    std::vector<TakeId> take_ids = draw_take_ids(cluster, take_count);
    take_ids.push_back({7, static_cast<uint32_t>(2000 + take_count)});
    write_tombstones(cluster, 1, take_ids);
    cluster.start_store(0);
    ASSERT_TRUE(wait_until_verified(cluster, 0, 10s));
    EXPECT_TRUE(list_records(cluster.stores[0], 't') == list_records(cluster.stores[1], 't'));
    EXPECT_TRUE(list_records(cluster.stores[0], 'h') == list_records(cluster.stores[1], 'h'));
  }
}

TEST(Comparison, TimeFollowsTheDifferenceAndNotTheNumberOfTakes) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = draw_take_ids(cluster, 60'000);
  for (size_t index = 0; index < 3; ++index) write_tombstones(cluster, index, take_ids);
  write_tombstones(cluster, 1, draw_take_ids(cluster, 20));
  // Each page of states is one write job.
  cluster.stores[0].disk.set_sync_delay(200ms);
  cluster.start_store(0);
  EXPECT_TRUE(wait_until_verified(cluster, 0, 7s));
  EXPECT_LT(cluster.sum_metric(0, "cuckoo_store_compared_states_total"), 200);
  EXPECT_TRUE(list_records(cluster.stores[0], 't') == list_records(cluster.stores[1], 't'));
}

TEST(Comparison, DigestsAfterSealsErasuresAndHandOffsEqualRecomputedOnes) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(30);
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().delete_take(take_ids[0])));
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-1")));
  cluster.add_store("");
  ASSERT_TRUE(cluster.wait_until_settled());
  for (StoreCluster::Store& store : cluster.stores) {
    const auto digests = list_records(store, 'h');
    ASSERT_LT(list_records(store, 't').size(), take_ids.size());
    ASSERT_TRUE(cluster.wait_for(store.chunk_store->run_write(
        [](DiskTransaction& transaction) { rebuild_digests(transaction, 0); })));
    EXPECT_TRUE(list_records(store, 'h') == digests);
  }
}

TEST(Comparison, CopiesALateChunkFromAPeerThatLacksTheManifest) {
  StoreCluster cluster;
  simulator::Network& network = cluster.simulation.network;
  cluster.run_for(10s);
  const auto isolation = cluster.isolate_store(1);
  const TakeId take_id = cluster.record_takes(1)[0];
  // Longer than the network retransmits the proposal.
  cluster.run_for(20s);
  // Store 1 gets the late chunk before it hears of the seal.
  const auto peer_cut = network.add_partition({"store-1"}, {"store-0", "store-2"});
  network.add_partition({"mixer-0"}, {"store-2"});
  network.heal_partition(isolation);
  cluster.run_for(3s);
  cluster.append_range(take_id, 20, 30);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.kill_store(0);
  cluster.stores[0].disk.wipe_contents();
  // A full store does not fetch the manifest.
  cluster.stores[1].disk.set_space(0);
  network.heal_partition(peer_cut);
  cluster.run_for(3s);
  cluster.start_store(0);
  ASSERT_TRUE(wait_until_verified(cluster, 0, 10s));
  cluster.run_for(10s);
  cluster.kill_store(1);
  cluster.run_for(20s);
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Comparison, MalformedPrefixesAreRefused) {
  StoreCluster cluster;
  pb::ListDigestsRequest digests_request;
  digests_request.add_prefixes("abc");
  EXPECT_TRUE(cluster.wait_for(cluster.call_store<pb::ListDigestsResponse>(0, digests_request, 1s))
                  .has_error(ErrorCode::kInvalidArgument));
  pb::ScanStatesRequest states_request;
  states_request.add_prefixes("abcd");
  EXPECT_TRUE(cluster.wait_for(cluster.call_store<pb::ScanStatesResponse>(0, states_request, 1s))
                  .has_error(ErrorCode::kInvalidArgument));
}

/// Stops the store, and applies `change` to its disk and its identity.
void change_disk(StoreCluster& cluster, size_t index,
                 const std::function<void(Image&, pb::DiskIdentity&)>& change) {
  cluster.kill_store(index);
  Image image = cluster.stores[index].disk.copy_image();
  std::string& identity_bytes = image.at(std::string(kIdentityKey)).bytes;
  pb::DiskIdentity identity;
  ASSERT_TRUE(identity.ParseFromString(identity_bytes));
  change(image, identity);
  identity_bytes = identity.SerializeAsString();
  cluster.stores[index].disk.restore_image(std::move(image));
}

TEST(EarlierDisk, GetsDigestsIfItHasNoneOrAVersionWithoutThemHasWrittenSince) {
  for (const bool has_outdated_digests : {false, true}) {
    StoreCluster cluster;
    std::vector<TakeId> take_ids = cluster.record_takes(5);
    cluster.run_for(1s);
    const auto outdated_digests = list_records(cluster.stores[2], 'h');
    cluster.kill_store(2);
    std::ranges::copy(cluster.record_takes(5), std::back_inserter(take_ids));
    cluster.run_for(1s);
    for (const size_t index : {0, 1}) {
      change_disk(cluster, index, [&](Image& image, pb::DiskIdentity&) {
        std::erase_if(image, [](const auto& entry) { return entry.first.starts_with('h'); });
        if (!has_outdated_digests) return;
        for (const auto& [key, bytes] : outdated_digests) image[key].bytes = bytes;
        // Those versions write such a key in each transaction.
        image[std::string(kIdentityKey) + "12345678"].bytes = "12345678";
      });
    }
    for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
    ASSERT_TRUE(cluster.wait_until_settled());
    EXPECT_TRUE(cluster.has_three_copies());
    EXPECT_TRUE(list_records(cluster.stores[2], 't') == list_records(cluster.stores[0], 't'));
    EXPECT_TRUE(cluster.verify_takes(take_ids));
  }
}

TEST(EarlierDisk, RevisionFloorStillNumbersTheRevisionsOfOlderTakes) {
  StoreCluster cluster;
  const TakeId take_id = cluster.record_takes(1)[0];
  cluster.run_for(2s);
  const uint32_t revision_floor =
      to_unix_ms(cluster.stores[1].node->process.get_wall_time()) / 1000;
  change_disk(cluster, 0, [&](Image&, pb::DiskIdentity& identity) {
    identity.set_revision_floor(revision_floor);
  });
  cluster.start_store(0);
  ASSERT_TRUE(cluster.wait_until_settled());
  cluster.kill_store(0);
  ASSERT_TRUE(cluster.upload_range(take_id, 20, 30));
  const TakeId later_id = cluster.record_takes(1)[0];
  cluster.run_for(20s);
  StoreClient& client = cluster.get_client();
  EXPECT_EQ(cluster.wait_for(client.get_manifest(take_id))->revision(), revision_floor);
  EXPECT_EQ(cluster.wait_for(client.get_manifest(take_id, 1))->stems(0).frame_count(), 20);
  EXPECT_EQ(cluster.wait_for(client.get_manifest(later_id))->revision(), 1);
  EXPECT_TRUE(cluster.verify_take(take_id));
}

}  // namespace
}  // namespace cuckoo::store
