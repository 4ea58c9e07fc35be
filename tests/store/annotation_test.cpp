#include "store/client/annotation_writes.h"
#include "store/client/take_annotations.h"
#include "store/client/take_state.h"
#include "tests/store/annotation_history.h"

namespace cuckoo::store {
namespace {

bool accept_any_mix(const std::string& /*mix*/) { return true; }

TEST(Annotations, OverlappingSavesLoseNoUpdate) {
  StoreCluster cluster;
  AnnotationHistory history(cluster.record_takes(1)[0]);
  for (int index = 0; index < 400; ++index) {
    history.start_random_call(cluster.get_client(), cluster.get_random());
    cluster.run_for(1ms * cluster.get_random().draw_index(index % 4 == 0 ? 400 : 3));
  }
  cluster.run_for(1min);
  EXPECT_FALSE(history.has_pending_call());
  EXPECT_GT(history.get_acknowledged_count(), 100);
  EXPECT_TRUE(cluster.wait_for(history.check_read(cluster.get_client())));
}

TEST(Annotations, AnUnconditionalSaveTakesEffectOnce) {
  StoreCluster cluster;
  StoreClient& client = cluster.get_client();
  const TakeId take_id = cluster.record_takes(1)[0];
  const auto get_mix = [&] {
    return cluster.wait_for(client.get_take_version(take_id))->annotations.mix();
  };
  int extended_count = 0;
  for (int round = 0; round < 200; ++round) {
    const std::string mix = std::to_string(round);
    Future<Status> save = save_mix(client, take_id, mix, accept_any_mix);
    cluster.run_for(50us * round);
    // Another save announces a higher ballot, and then stalls.
    pb::TakeAnnotations announcement;
    announcement.mutable_promised_ballot()->set_number(100 + uint64_t{100} * round);
    ASSERT_TRUE(cluster.wait_for(client.annotate_take(take_id, announcement)));
    // The edit is conditional on the mix that the other call is saving.
    const auto is_base = [&](const std::string& current) { return current == mix; };
    const Status edit = cluster.wait_for(save_mix(client, take_id, mix + "+", is_base));
    ASSERT_TRUE(cluster.wait_for(std::move(save)));
    ASSERT_EQ(get_mix(), edit ? mix + "+" : mix);
    extended_count += edit ? 1 : 0;
  }
  EXPECT_GT(extended_count, 0);
}

TEST(Annotations, ARevocationOfAllLinksCoversTheGenerationsThatARestoreHasLost) {
  // The first take stands for the second one before its disks were restored.
  StoreCluster cluster;
  StoreClient& client = cluster.get_client();
  const std::vector<TakeId> take_ids = cluster.record_takes(2);
  const auto start_generation = [&](TakeId take_id) {
    EXPECT_TRUE(cluster.wait_for(revoke_all_links(client, take_id)));
    return *cluster.wait_for(confirm_link_generation(client, take_id));
  };
  const auto is_revoked = [&](LinkGeneration generation) {
    return is_link_revoked(cluster.wait_for(client.get_take_version(take_ids[1]))->annotations,
                           generation.number, 7, generation.nonce);
  };
  const std::array lost_generations = {start_generation(take_ids[0]), start_generation(take_ids[0]),
                                       LinkGeneration{1, 0}};
  for (const LinkGeneration& generation : lost_generations) EXPECT_FALSE(is_revoked(generation));
  EXPECT_FALSE(is_revoked(start_generation(take_ids[1])));
  for (const LinkGeneration& generation : lost_generations) EXPECT_TRUE(is_revoked(generation));
}

TEST(Annotations, ARevocationThatOneReplicaHasStaysOnceAReadHasShownIt) {
  StoreCluster cluster;
  StoreClient& client = cluster.get_client();
  const TakeId take_id = cluster.record_takes(1)[0];
  simulator::Network& network = cluster.simulation.network;
  const auto is_revoked = [&] {
    return is_link_revoked(cluster.wait_for(client.get_take_version(take_id))->annotations, 0, 7);
  };
  pb::MergeStateRequest request;
  *request.mutable_state() = make_take_message<pb::TakeState>(take_id);
  request.mutable_state()->mutable_annotations()->add_revoked_link_ids(7);
  request.set_group_epoch(get_group(*cluster.get_map(), take_id.room_id).epoch());
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.wait_for(cluster.call_store<pb::WriteResponse>(0, request, 1s)));
  network.add_partition({"store-0"}, {"store-1", "store-2"});
  const auto partition = network.add_partition({"client"}, {"store-2"});
  ASSERT_TRUE(is_revoked());
  cluster.kill_store(0);
  network.heal_partition(partition);
  EXPECT_TRUE(is_revoked());
}

TEST(Annotations, OutlastALossOfEtcdAWipedDiskAndANewRevision) {
  StoreCluster cluster;
  StoreClient& client = cluster.get_client();
  const TakeId take_id = cluster.record_takes(1)[0];
  cluster.kill_store(0);
  ASSERT_TRUE(cluster.wait_for(save_mix(client, take_id, "mix", accept_any_mix)));
  ASSERT_TRUE(cluster.wait_for(revoke_link(client, take_id, 0, 7)));
  cluster.start_store(0);
  ASSERT_TRUE(cluster.wait_until_settled());
  // One at a time, so that finally only copies from the first store are left.
  for (const size_t index : {1, 2}) {
    cluster.kill_store(index);
    cluster.stores[index].disk.wipe_contents();
    cluster.start_store(index);
    ASSERT_TRUE(cluster.wait_until_settled());
  }
  cluster.replace_etcd();
  cluster.run_for(1min);
  ASSERT_TRUE(cluster.upload_range(take_id, 20, 25));
  cluster.run_for(30s);
  const Result<TakeVersion> version = cluster.wait_for(client.get_take_version(take_id));
  ASSERT_TRUE(version);
  EXPECT_EQ(version->revision, 2);
  EXPECT_EQ(version->annotations.mix(), "mix");
  EXPECT_TRUE(is_link_revoked(version->annotations, 0, 7));
  EXPECT_FALSE(is_link_revoked(version->annotations, 0, 8));
}

TEST(Annotations, AreRefusedPastTheirLimitsAndForATakeThatIsNotFinished) {
  StoreCluster cluster;
  StoreClient& client = cluster.get_client();
  const TakeId take_id = cluster.record_takes(1)[0];
  const std::string long_mix(kMaxMixBytes + 1, 'x');
  EXPECT_TRUE(cluster.wait_for(save_mix(client, take_id, long_mix, accept_any_mix))
                  .has_error(ErrorCode::kInvalidArgument));
  for (int link_id = 1; link_id <= kMaxRevokedLinks; ++link_id)
    ASSERT_TRUE(cluster.wait_for(revoke_link(client, take_id, 0, link_id)));
  EXPECT_TRUE(cluster.wait_for(revoke_link(client, take_id, 0, 1)));
  EXPECT_TRUE(
      cluster.wait_for(revoke_link(client, take_id, 0, 999)).has_error(ErrorCode::kConflict));
  ASSERT_TRUE(cluster.wait_for(revoke_all_links(client, take_id)));
  const LinkGeneration generation = *cluster.wait_for(confirm_link_generation(client, take_id));
  EXPECT_TRUE(cluster.wait_for(revoke_link(client, take_id, 1, 999, generation.nonce)));

  ASSERT_TRUE(cluster.wait_for(client.delete_take(take_id)));
  for (const TakeId other_id : {take_id, cluster.draw_take_id()}) {
    EXPECT_TRUE(
        cluster.wait_for(revoke_all_links(client, other_id)).has_error(ErrorCode::kNotFound));
    EXPECT_FALSE(*cluster.wait_for(client.is_take_open(other_id)));
  }
}

}  // namespace
}  // namespace cuckoo::store
