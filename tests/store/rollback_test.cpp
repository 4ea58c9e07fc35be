// Rollbacks of writes that no running mixer has seen, and a loss of etcd during a seal.

#include "store/client/take_state.h"
#include "store/replica/take_table.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

const simulator::Network::HostSet kEtcdHosts{"etcd-0", "etcd-1", "etcd-2"};

bool has_synced_proposal(const StoreCluster::Store& store, TakeId take_id) {
  pb::TakeState state;
  state.ParseFromString(
      store.disk.copy_image().at(make_take_key(TakeIndex::kStates, take_id)).bytes);
  return state.has_proposal();
}

/// Store 2 is down, and neither a mixer nor etcd hears of store 0's newest writes.
class HiddenRollback : public testing::Test {
 protected:
  HiddenRollback() {
    cluster_.append_range(take_id_, 0, 20);
    EXPECT_TRUE(cluster_.wait_until_saved());
  }

  void seal_take() { cluster_.wait_for(cluster_.start_seal(make_description(take_id_, 40))); }

  void hide_writes() {
    cluster_.run_for(1s);
    cluster_.kill_store(2);
    partition_ =
        network_.add_partition({"store-0"}, {"mixer-0", "mixer-1", "etcd-0", "etcd-1", "etcd-2"});
    cluster_.run_for(100ms);
    old_image_ = cluster_.stores[0].disk.copy_image();
  }

  /// Deletes the take on stores 0 and 1, as a writer that dies before it learns the outcome.
  void delete_without_confirmation(TakeId take_id) {
    pb::MergeStateRequest request;
    *request.mutable_state() = make_take_message<pb::TakeState>(take_id);
    request.mutable_state()->set_is_deleted(true);
    request.set_group_epoch(get_group(*cluster_.get_map(), take_id.room_id).epoch());
    for (const size_t index : {0, 1})
      EXPECT_TRUE(cluster_.wait_for(cluster_.call_store<pb::WriteResponse>(index, request, 1s)));
  }

  /// Leaves store 1, which has the only other copy, down.
  void roll_back() {
    for (const size_t index : {0, 1}) cluster_.kill_store(index);
    // Outlasts the calls that the partition holds.
    cluster_.run_for(6s);
    network_.heal_partition(partition_);
    cluster_.stores[0].disk.restore_image(old_image_);
    for (const size_t index : {0, 2}) cluster_.start_store(index);
  }

  /// The client, which has seen the writes, cannot reach store 0 for 40 s.
  void roll_back_without_client() {
    const auto partition = network_.add_partition({"client"}, {"store-0"});
    roll_back();
    cluster_.run_for(40s);
    EXPECT_FALSE(cluster_.stores[0].service->is_ready());
    network_.heal_partition(partition);
  }

  /// Saves positions 20 to 39 on stores 0 and 1 through mixer 0, and has mixer 1 seal the take
  /// after the rollback. Returns the number of member 1's frames in the first revision.
  uint32_t seal_after_rollback_of_chunk(bool can_mixer_reach_etcd) {
    cluster_.kill_store(2);
    simulator::Network::HostSet hosts = kEtcdHosts;
    hosts.insert("mixer-1");
    partition_ = network_.add_partition({"store-0"}, hosts);
    if (!can_mixer_reach_etcd) network_.add_partition({"mixer-0"}, kEtcdHosts);
    cluster_.run_for(1s);
    old_image_ = cluster_.stores[0].disk.copy_image();
    cluster_.append_range(take_id_, 20, 40);
    EXPECT_TRUE(cluster_.wait_until_saved(1s));
    network_.add_partition({"mixer-0"}, {"store-0", "store-1", "store-2"});
    roll_back();
    cluster_.run_for(1min);
    const Future<> seal = cluster_.start_seal(make_description(take_id_, 40), 1);
    cluster_.run_for(10s);
    cluster_.start_store(1);
    cluster_.wait_for(seal);
    EXPECT_TRUE(cluster_.wait_until_settled());
    cluster_.run_for(10s);
    EXPECT_TRUE(cluster_.verify_take(take_id_));
    return cluster_.wait_for(client_.get_manifest(take_id_, 1))->stems(0).frame_count();
  }

  /// The client is cut off, as if it had died, while etcd loses its data and store 0
  /// its last writes. Returns a new client's read of the take.
  Result<pb::Manifest> read_after_loss_of_etcd_and_client() {
    client_partition_ =
        network_.add_partition({"client"}, {"store-0", "etcd-0", "etcd-1", "etcd-2"});
    replace_etcd();
    roll_back();
    simulator::Node node(cluster_.simulation, "client-1");
    const std::unique_ptr<StoreClient> client = create_store_client(node.get_environment());
    cluster_.run_for(1min);
    Result<pb::Manifest> manifest = cluster_.wait_for(client->get_manifest(take_id_));
    node.process.kill();
    return manifest;
  }

  void expect_reads_to_wait_for_other_copy() {
    EXPECT_TRUE(cluster_.read_take(take_id_).has_error(ErrorCode::kUnavailable));
    cluster_.start_store(1);
    if (has_lost_etcd_) {
      for (size_t index = 0; index < 3; ++index) cluster_.accept_loss(index);
    }
    EXPECT_TRUE(cluster_.wait_until_settled());
  }

  void replace_etcd() {
    cluster_.replace_etcd();
    has_lost_etcd_ = true;
  }

  /// Brings back store 1 and the client.
  void expect_read_to_have_waited(const Result<pb::Manifest>& manifest) {
    EXPECT_TRUE(manifest.has_error(ErrorCode::kUnavailable));
    network_.heal_partition(client_partition_);
    expect_reads_to_wait_for_other_copy();
  }

  StoreCluster cluster_;
  StoreClient& client_ = cluster_.get_client();
  simulator::Network& network_ = cluster_.simulation.network;
  /// Store 1 is its preferred sealer.
  const TakeId take_id_ = [this] {
    TakeId take_id{3, 1};
    while (get_preferred_sealer(*cluster_.get_map(), take_id.room_id).node_id() != "store-1")
      ++take_id.room_id;
    return take_id;
  }();
  simulator::Network::PartitionId partition_{};
  simulator::Network::PartitionId client_partition_{};
  harness::SimulatedDisk::Image old_image_;
  bool has_lost_etcd_ = false;
};

TEST_F(HiddenRollback, FirstRevisionHasAnUpload) {
  hide_writes();
  ASSERT_TRUE(cluster_.upload_range(take_id_, 20, 40));
  roll_back_without_client();
  const Future<> seal = cluster_.start_seal(make_description(take_id_, 40));
  cluster_.run_for(10s);
  expect_reads_to_wait_for_other_copy();
  cluster_.wait_for(seal);
  EXPECT_EQ(cluster_.wait_for(client_.get_manifest(take_id_, 1))->stems(0).frame_count(), 40);
}

TEST_F(HiddenRollback, FirstRevisionHasTheChunkOfADeadMixer) {
  EXPECT_EQ(seal_after_rollback_of_chunk(true), 40);
}

TEST_F(HiddenRollback, FirstRevisionHasAChunkThatWasSavedWithoutEtcd) {
  EXPECT_EQ(seal_after_rollback_of_chunk(false), 40);
}

TEST_F(HiddenRollback, DeletedTakeDoesNotReturnAfterALossOfEtcdAndTheClient) {
  seal_take();
  hide_writes();
  ASSERT_TRUE(cluster_.wait_for(client_.delete_take(take_id_)));
  expect_read_to_have_waited(read_after_loss_of_etcd_and_client());
  EXPECT_TRUE(cluster_.read_take(take_id_).has_error(ErrorCode::kNotFound));
}

TEST_F(HiddenRollback, RevisionsKeepTheirNumbersAndContentAfterALossOfEtcdAndTheSealer) {
  hide_writes();
  seal_take();
  for (const uint32_t first_index : {20, 25}) {
    ASSERT_TRUE(cluster_.upload_range(take_id_, first_index, first_index + 5));
    cluster_.run_for(4s);
  }
  ASSERT_EQ(cluster_.wait_for(client_.get_manifest(take_id_))->revision(), 3);
  expect_read_to_have_waited(read_after_loss_of_etcd_and_client());
  ASSERT_TRUE(cluster_.upload_range(take_id_, 30, 35));
  cluster_.run_for(20s);
  for (uint32_t revision = 1; revision <= 4; ++revision) {
    const Result<pb::Manifest> manifest =
        cluster_.wait_for(client_.get_manifest(take_id_, revision));
    ASSERT_TRUE(manifest) << "revision " << revision;
    EXPECT_EQ(manifest->stems(0).frame_count(), 15 + 5 * revision);
  }
}

TEST_F(HiddenRollback, ReplacementOfTheOtherCopyWaitsForItsFormerDisk) {
  hide_writes();
  ASSERT_TRUE(cluster_.upload_range(take_id_, 20, 40));
  roll_back();
  const auto former_image = cluster_.stores[1].disk.copy_image();
  cluster_.stores[1].disk.wipe_contents();
  cluster_.start_store(1);
  const Future<> seal = cluster_.start_seal(make_description(take_id_, 40));
  cluster_.run_for(6min);
  EXPECT_FALSE(seal.is_ready());
  EXPECT_TRUE(cluster_.read_take(take_id_).has_error(ErrorCode::kUnavailable));

  cluster_.stores[1].disk.restore_image(former_image);
  cluster_.start_store(1);
  cluster_.wait_for(seal);
  EXPECT_TRUE(cluster_.verify_take(take_id_));
}

TEST_F(HiddenRollback, DeletedTakeDoesNotReturn) {
  seal_take();
  hide_writes();
  ASSERT_TRUE(cluster_.wait_for(client_.delete_take(take_id_)));
  roll_back_without_client();
  expect_reads_to_wait_for_other_copy();
  EXPECT_TRUE(cluster_.read_take(take_id_).has_error(ErrorCode::kNotFound));
}

TEST_F(HiddenRollback, DeletionOfUnknownOutcomeStaysOnceAReadHasShownIt) {
  seal_take();
  hide_writes();
  cluster_.stores[0].disk.set_full(true);
  ASSERT_FALSE(cluster_.wait_for(client_.delete_take(take_id_)));
  cluster_.stores[0].disk.set_full(false);
  ASSERT_TRUE(cluster_.read_take(take_id_).has_error(ErrorCode::kNotFound));
  roll_back_without_client();
  expect_reads_to_wait_for_other_copy();
  EXPECT_TRUE(cluster_.read_take(take_id_).has_error(ErrorCode::kNotFound));
}

TEST_F(HiddenRollback, DeletionOfADeadWriterStaysOnceAListingHasShownIt) {
  seal_take();
  hide_writes();
  delete_without_confirmation(take_id_);
  ASSERT_TRUE(cluster_.wait_for(client_.list_user_takes("user-1", "", 10))->manifests.empty());
  roll_back_without_client();
  expect_reads_to_wait_for_other_copy();
  EXPECT_TRUE(cluster_.read_take(take_id_).has_error(ErrorCode::kNotFound));
}

TEST_F(HiddenRollback, DeletionStaysOnceAListingWithAReplicaThatMissedTheSealHasShownIt) {
  const auto partition =
      network_.add_partition({"store-2"}, {"store-0", "store-1", "mixer-0", "mixer-1"});
  seal_take();
  partition_ =
      network_.add_partition({"store-0"}, {"mixer-0", "mixer-1", "etcd-0", "etcd-1", "etcd-2"});
  cluster_.run_for(1s);
  old_image_ = cluster_.stores[0].disk.copy_image();
  delete_without_confirmation(take_id_);
  ASSERT_TRUE(cluster_.wait_for(client_.list_user_takes("user-1", "", 10))->manifests.empty());
  for (const size_t index : {0, 1, 2}) cluster_.kill_store(index);
  network_.heal_partition(partition);
  roll_back();
  cluster_.run_for(40s);
  expect_reads_to_wait_for_other_copy();
  EXPECT_TRUE(cluster_.read_take(take_id_).has_error(ErrorCode::kNotFound));
}

TEST_F(HiddenRollback, DeletedTakeDoesNotReturnAfterALossOfEtcd) {
  seal_take();
  hide_writes();
  ASSERT_TRUE(cluster_.wait_for(client_.delete_take(take_id_)));
  replace_etcd();
  roll_back();
  cluster_.run_for(1min);
  expect_reads_to_wait_for_other_copy();
  EXPECT_TRUE(cluster_.read_take(take_id_).has_error(ErrorCode::kNotFound));
}

TEST_F(HiddenRollback, DeletionNeedsNeitherTheThirdReplicaNorEtcd) {
  seal_take();
  cluster_.simulation.etcd.kill_all_members();
  cluster_.kill_store(2);
  EXPECT_TRUE(cluster_.wait_for(client_.delete_take(take_id_)));
}

TEST_F(HiddenRollback, CommittedRevisionDoesNotGoBack) {
  seal_take();
  hide_writes();
  ASSERT_TRUE(cluster_.upload_range(take_id_, 20, 40));
  old_image_ = cluster_.stores[0].disk.copy_image();
  cluster_.run_for(4s);
  ASSERT_EQ(cluster_.wait_for(client_.get_manifest(take_id_))->revision(), 2);
  roll_back_without_client();
  expect_reads_to_wait_for_other_copy();
  EXPECT_TRUE(cluster_.verify_take(take_id_));
}

TEST_F(HiddenRollback, RevisionThatWasReadBeforeItsSealEndedDoesNotGoBack) {
  seal_take();
  hide_writes();
  ASSERT_TRUE(cluster_.upload_range(take_id_, 20, 40));
  ASSERT_TRUE(
      cluster_.simulation.world.run_until([&] { return cluster_.is_seal_decided(take_id_); }, 10s));
  old_image_ = cluster_.stores[0].disk.copy_image();
  cluster_.stores[0].disk.set_sync_delay(200ms);
  cluster_.run_for(100ms);
  const auto etcd_partition = network_.add_partition({"store-1"}, kEtcdHosts);
  cluster_.run_for(1s);
  ASSERT_EQ(cluster_.wait_for(client_.get_manifest(take_id_))->revision(), 2);
  cluster_.stores[0].disk.set_sync_delay({});
  cluster_.options.absent_timeout = 3s;
  roll_back();
  ASSERT_TRUE(cluster_.is_seal_decided(take_id_));
  // Some reads fall between the stores' comparison and their sweep of the revision keys.
  std::vector<Future<Result<pb::Manifest>>> reads;
  for (; reads.size() < 300; cluster_.run_for(100ms)) {
    if (reads.size() == 200) {
      network_.heal_partition(etcd_partition);
      cluster_.start_store(1);
    }
    reads.push_back(client_.get_manifest(take_id_));
  }
  std::set<uint32_t> revisions;
  for (const auto& read : reads) {
    if (const Result<pb::Manifest> manifest = cluster_.wait_for(read))
      revisions.insert(manifest->revision());
  }
  EXPECT_EQ(revisions, std::set<uint32_t>{2});
}

TEST(EtcdLoss, RevisionThatWonBeforeTheLossKeepsItsContent) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    StoreCluster cluster(3, seed);
    const TakeId take_id = cluster.record_takes(1)[0];
    cluster.run_for(1s);
    const MapPointer map = cluster.get_map();
    const std::string sealer_id = get_preferred_sealer(*map, take_id.room_id).node_id();
    ASSERT_TRUE(cluster.upload_range(take_id, 20, 30));
    ASSERT_TRUE(
        cluster.simulation.world.run_until([&] { return cluster.is_seal_decided(take_id); }, 10s));
    simulator::Network::HostSet others{"store-0", "store-1", "store-2"};
    others.erase(sealer_id);
    const auto partition = cluster.simulation.network.add_partition({sealer_id}, others);
    cluster.run_for(500ms);
    cluster.kill_store(*find_store(*map, sealer_id));
    ASSERT_TRUE(cluster.upload_range(take_id, 30, 40));
    cluster.replace_etcd();
    cluster.run_for(30s);
    const auto read_second_revision = [&] {
      return cluster.wait_for(cluster.get_client().get_manifest(take_id, 2))
          ->stems(0)
          .frame_count();
    };
    const uint32_t expected_count = read_second_revision();
    EXPECT_TRUE(cluster.verify_take(take_id));
    cluster.simulation.network.heal_partition(partition);
    cluster.start_store(*find_store(*map, sealer_id));
    cluster.run_for(30s);
    EXPECT_EQ(read_second_revision(), expected_count) << "seed " << seed;
  }
}

/// Store 0 is killed if `is_restarted`, and otherwise paused.
void expect_fixed_revision_after_two_losses(bool is_restarted) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    StoreCluster cluster(3, seed);
    simulator::Network& network = cluster.simulation.network;
    const TakeId take_id = cluster.record_takes(1)[0];
    cluster.run_for(1min);
    // Store 0 alone has frames 30 to 39, and records its proposal of them. The ballot is higher
    // than any of the next etcd's.
    auto partition = network.add_partition({"store-1", "store-2"}, kEtcdHosts);
    ASSERT_TRUE(cluster.upload_range(take_id, 20, 30));
    for (const size_t index : {1, 2}) cluster.stores[index].disk.set_full(true);
    ASSERT_FALSE(cluster.upload_range(take_id, 30, 40));
    for (const size_t index : {1, 2}) {
      cluster.stores[index].disk.set_full(false);
      cluster.stores[index].disk.set_sync_delay(200ms);
    }
    ASSERT_TRUE(cluster.simulation.world.run_until(
        [&] { return has_synced_proposal(cluster.stores[0], take_id); }, 10s));
    is_restarted ? cluster.kill_store(0) : cluster.stores[0].node->process.pause();
    for (const size_t index : {1, 2}) cluster.stores[index].disk.set_full(true);
    cluster.run_for(1s);
    for (const size_t index : {1, 2}) {
      ASSERT_FALSE(has_synced_proposal(cluster.stores[index], take_id));
      cluster.stores[index].disk.set_full(false);
      cluster.stores[index].disk.set_sync_delay({});
    }

    std::optional<simulator::Network::PartitionId> isolation;
    if (!is_restarted) isolation = cluster.isolate_store(0);

    // Store 1 wins without those frames, and alone learns that. Its clock can be behind store 0's.
    cluster.stores[1].node->process.jump_wall_clock(seed % 2 == 0 ? -1h : 0h);
    cluster.replace_etcd();
    network.heal_partition(partition);
    ASSERT_TRUE(
        cluster.simulation.world.run_until([&] { return cluster.get_map() != nullptr; }, 20s));
    partition = network.add_partition({"store-2"}, kEtcdHosts);
    ASSERT_TRUE(
        cluster.simulation.world.run_until([&] { return cluster.is_seal_decided(take_id); }, 20s));
    const auto peer_partition = network.add_partition({"store-1"}, {"store-2"});
    cluster.run_for(500ms);
    cluster.kill_store(1);

    cluster.replace_etcd();
    network.heal_partition(partition);
    if (is_restarted) {
      cluster.start_store(0);
    } else {
      cluster.simulation.etcd.kill_all_members();
      // Outlasts the calls that the partition holds.
      cluster.run_for(11s);
      network.heal_partition(*isolation);
      cluster.stores[0].node->process.resume();
      cluster.simulation.etcd.restart_all_members();
    }
    cluster.run_for(1min);
    const auto manifest = cluster.wait_for(cluster.get_client().get_manifest(take_id, 2));
    // A restarted store waits for store 1.
    ASSERT_EQ(manifest.has_error(ErrorCode::kUnavailable), is_restarted);
    network.heal_partition(peer_partition);
    cluster.start_store(1);
    if (is_restarted) {
      for (const size_t index : {0, 1}) cluster.accept_loss(index);
    }
    cluster.run_for(30s);
    EXPECT_EQ(
        cluster.wait_for(cluster.get_client().get_manifest(take_id, 2))->stems(0).frame_count(),
        30);
    if (!is_restarted) {
      EXPECT_EQ(manifest->stems(0).frame_count(), 30);
    }
    EXPECT_TRUE(cluster.verify_take(take_id));
  }
}

TEST(EtcdLoss, RevisionThatWonBetweenTwoLossesKeepsItsContent) {
  expect_fixed_revision_after_two_losses(false);
}

TEST(EtcdLoss, NumberThatWonBetweenTwoLossesIsNotReusedAfterARestart) {
  expect_fixed_revision_after_two_losses(true);
}

TEST(EtcdLoss, RecoveredFirstRevisionIsNumberOneAndNotAnnouncedAsRevised) {
  StoreCluster cluster;
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  EXPECT_TRUE(cluster.wait_until_saved());
  cluster.kill_store(2);
  cluster.replace_etcd();
  cluster.start_store(0);
  const auto is_decided = [&] { return cluster.is_seal_decided(take_id); };
  ASSERT_FALSE(cluster.simulation.world.run_until(is_decided, 2min));
  cluster.start_store(2);
  for (const size_t index : {0, 2}) cluster.accept_loss(index);
  ASSERT_TRUE(cluster.simulation.world.run_until(is_decided, 2min));
  auto& key_space = cluster.simulation.etcd.get_key_space();
  pb::TakeState state;
  state.ParseFromString(key_space.get_entry(kSealPrefix + format_take_id(take_id)).value);
  EXPECT_EQ(state.revision(), 1);
  EXPECT_EQ(key_space.get_entry(cluster::get_revision_key(take_id, 1)).revision, 0);
}

TEST(EtcdLoss, SealKeyHasNoUserHash) {
  StoreCluster cluster;
  const TakeId take_id = cluster.draw_take_id();
  const Future<> seal = cluster.start_seal(make_description(take_id, 1));
  ASSERT_TRUE(
      cluster.simulation.world.run_until([&] { return cluster.is_seal_decided(take_id); }, 10s));
  const std::string value = cluster.simulation.etcd.get_key_space()
                                .get_entry(kSealPrefix + format_take_id(take_id))
                                .value;
  EXPECT_EQ(value.find(hash_user_id("user-1")), std::string::npos);
  // Another store finishes the seal from the key, and no chunk lists the user.
  const MapPointer map = cluster.get_map();
  cluster.kill_store(*find_store(*map, get_preferred_sealer(*map, take_id.room_id).node_id()));
  cluster.wait_for(seal);
  EXPECT_EQ(cluster.wait_for(cluster.get_client().erase_user("user-1"))->erased_take_count, 1);
}

TEST(SealerCrash, RevisionKeyIsDeletedWithin30SecondsOfTheUpload) {
  StoreCluster cluster;
  const TakeId take_id = cluster.record_takes(1)[0];
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.upload_range(take_id, 20, 30));
  ASSERT_TRUE(
      cluster.simulation.world.run_until([&] { return cluster.is_seal_decided(take_id); }, 4s));
  for (StoreCluster::Store& store : cluster.stores) store.disk.set_sync_delay(200ms);
  cluster.run_for(100ms);
  const MapPointer map = cluster.get_map();
  cluster.kill_store(*find_store(*map, get_preferred_sealer(*map, take_id.room_id).node_id()));
  const auto has_revision_key = [&] {
    return cluster.simulation.etcd.get_key_space()
               .get_entry(cluster::get_revision_key(take_id, 2))
               .revision != 0;
  };
  ASSERT_TRUE(has_revision_key());
  cluster.run_for(20s);
  EXPECT_FALSE(has_revision_key());
}

}  // namespace
}  // namespace cuckoo::store
