// Rollbacks of writes that no running mixer has seen, and a loss of etcd during a seal.

#include <gtest/gtest-spi.h>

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

/// Store 2 is down, and neither a mixer nor store 0's report has store 0's newest write mark.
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

  /// Deletes the take on stores 0 and 1, as a writer that dies before it records their marks.
  void delete_without_confirmation(TakeId take_id) {
    pb::MergeStateRequest request;
    *request.mutable_state() = make_take_message<pb::TakeState>(take_id);
    request.mutable_state()->set_is_deleted(true);
    request.set_group_epoch(get_group(*cluster_.get_map(), take_id.room_id).epoch());
    for (const size_t index : {0, 1})
      EXPECT_TRUE(
          cluster_.wait_for(cluster_.call_store<pb::MergeStateResponse>(index, request, 1s)));
  }

  /// Leaves store 1, which has the only other copy, down.
  void roll_back() {
    for (const size_t index : {0, 1}) cluster_.kill_store(index);
    // Outlasts the calls that the partition holds.
    cluster_.run_for(6s);
    network_.heal_partition(partition_);
    cluster_.stores[0].disk.restore_image(old_image_);
    for (const size_t index : {0, 2}) {
      cluster_.start_store(index);
      if (clock_offset_ != 0s) cluster_.stores[index].node->process.jump_wall_clock(clock_offset_);
    }
  }

  /// The client cannot show its marks until the stores have had the time to become verified.
  void roll_back_without_client() {
    const auto partition = network_.add_partition({"client"}, {"store-0"});
    roll_back();
    cluster_.run_for(40s);
    EXPECT_FALSE(cluster_.stores[0].service->is_ready());
    network_.heal_partition(partition);
  }

  /// Saves positions 20 to 39 on stores 0 and 1 through mixer 0, and has mixer 1 seal the take
  /// after the rollback. Returns the number of member 1's frames in the first revision.
  uint32_t seal_after_rollback_of_chunk(
      bool can_mixer_reach_etcd, const std::function<void()>& after_save = [] {}) {
    cluster_.kill_store(2);
    simulator::Network::HostSet hosts = kEtcdHosts;
    hosts.insert("mixer-1");
    partition_ = network_.add_partition({"store-0"}, hosts);
    if (!can_mixer_reach_etcd) mixer_partition_ = network_.add_partition({"mixer-0"}, kEtcdHosts);
    cluster_.run_for(1s);
    old_image_ = cluster_.stores[0].disk.copy_image();
    cluster_.append_range(take_id_, 20, 40);
    EXPECT_TRUE(cluster_.wait_until_saved(1s));
    after_save();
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

  /// The client keeps its marks to itself, as if it had died, while etcd loses its data and store 0
  /// its last writes. Returns a new client's read of the take.
  Result<pb::Manifest> read_after_loss_of_all_marks() {
    client_partition_ =
        network_.add_partition({"client"}, {"store-0", "etcd-0", "etcd-1", "etcd-2"});
    cluster_.simulation.etcd.lose_all_data();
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
    EXPECT_TRUE(cluster_.wait_until_settled());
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
  simulator::Network::PartitionId mixer_partition_{};
  simulator::Network::PartitionId client_partition_{};
  harness::SimulatedDisk::Image old_image_;
  /// Of the stores that roll_back() starts.
  Duration clock_offset_{};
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

TEST_F(HiddenRollback, MixerRecordsItsMarksWhenEtcdReturns) {
  const auto restore_etcd = [&] {
    cluster_.run_for(30s);
    network_.heal_partition(mixer_partition_);
    cluster_.run_for(10s);
  };
  EXPECT_EQ(seal_after_rollback_of_chunk(false, restore_etcd), 40);
}

TEST_F(HiddenRollback, MixerRecordsItsMarksAgainAfterALossOfEtcd) {
  const auto lose_etcd = [&] {
    cluster_.kill_store(1);
    cluster_.simulation.etcd.lose_all_data();
    cluster_.run_for(10s);
  };
  EXPECT_EQ(seal_after_rollback_of_chunk(true, lose_etcd), 40);
}

TEST_F(HiddenRollback, ClientRecordsItsMarksAgainAfterALossOfEtcd) {
  seal_take();
  hide_writes();
  ASSERT_TRUE(cluster_.wait_for(client_.delete_take(take_id_)));
  cluster_.kill_store(1);
  cluster_.simulation.etcd.lose_all_data();
  cluster_.run_for(10s);
  roll_back_without_client();
  expect_reads_to_wait_for_other_copy();
}

TEST_F(HiddenRollback, PeerRecordsTheMarksThatItHasSeenAfterALossOfEtcd) {
  seal_take();
  hide_writes();
  ASSERT_TRUE(cluster_.wait_for(client_.delete_take(take_id_)));
  const auto client_partition = network_.add_partition({"client"}, kEtcdHosts);
  cluster_.run_for(1s);
  cluster_.simulation.etcd.lose_all_data();
  cluster_.run_for(10s);
  roll_back_without_client();
  network_.heal_partition(client_partition);
  expect_reads_to_wait_for_other_copy();
}

TEST_F(HiddenRollback, KnownIssueFirstRevisionLacksAChunkThatWasSavedWithoutEtcd) {
  const uint32_t frame_count = seal_after_rollback_of_chunk(false);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(frame_count, 40) << "LOSS-7", "LOSS-7");
}

TEST_F(HiddenRollback, KnownIssueDeletedTakeReturnsAfterALossOfEtcdAndTheClient) {
  seal_take();
  hide_writes();
  ASSERT_TRUE(cluster_.wait_for(client_.delete_take(take_id_)));
  const bool is_readable = static_cast<bool>(read_after_loss_of_all_marks());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_readable) << "WRONG-1", "WRONG-1");
}

TEST_F(HiddenRollback, KnownIssueRevisionGoesBackAfterALossOfEtcdAndTheSealer) {
  seal_take();
  hide_writes();
  ASSERT_TRUE(cluster_.upload_range(take_id_, 20, 40));
  cluster_.run_for(4s);
  ASSERT_EQ(cluster_.wait_for(client_.get_manifest(take_id_))->revision(), 2);
  const Result<pb::Manifest> manifest = read_after_loss_of_all_marks();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(!manifest || manifest->revision() == 2) << "WRONG-2",
                          "WRONG-2");
}

TEST_F(HiddenRollback, NumbersOfHiddenRevisionsAreNotReused) {
  seal_take();
  const std::string first_manifest =
      cluster_.wait_for(client_.get_manifest(take_id_))->DebugString();
  hide_writes();
  for (const uint32_t first_index : {20, 25}) {
    ASSERT_TRUE(cluster_.upload_range(take_id_, first_index, first_index + 5));
    cluster_.run_for(4s);
  }
  ASSERT_EQ(cluster_.wait_for(client_.get_manifest(take_id_))->revision(), 3);
  ASSERT_TRUE(read_after_loss_of_all_marks());
  // The floor outlives the processes that raised it.
  for (const size_t index : {0, 2}) cluster_.start_store(index);
  cluster_.append_range(take_id_, 30, 40);
  ASSERT_TRUE(cluster_.wait_until_saved());
  cluster_.run_for(20s);

  cluster_.start_store(1);
  network_.heal_partition(client_partition_);
  ASSERT_TRUE(cluster_.wait_until_settled());
  cluster_.run_for(20s);
  EXPECT_TRUE(cluster_.verify_take(take_id_));
  EXPECT_TRUE(cluster_.has_three_copies());
  const auto get_manifest = [&](uint32_t revision) {
    return cluster_.wait_for(client_.get_manifest(take_id_, revision));
  };
  EXPECT_EQ(get_manifest(1)->DebugString(), first_manifest);
  const bool is_hidden_revision_readable = static_cast<bool>(get_manifest(3));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_hidden_revision_readable) << "WRONG-2", "WRONG-2");
  for (const uint32_t revision : {2, 3})
    EXPECT_TRUE(get_manifest(revision).has_error(ErrorCode::kNotFound));
  EXPECT_EQ(get_manifest(get_manifest(kNewestRevision)->revision() - 1)->stems(0).frame_count(),
            30);
  EXPECT_EQ(cluster_.wait_for(client_.get_manifest(cluster_.record_takes(1)[0]))->revision(), 1);
  ASSERT_TRUE(cluster_.wait_for(client_.erase_user("user-1")));
  cluster_.run_for(10s);
  EXPECT_EQ(cluster_.read_take(take_id_)->size(), 30);
}

TEST_F(HiddenRollback, StoresWithLateClocksDoNotReuseTheNumberOfAHiddenRevision) {
  seal_take();
  hide_writes();
  ASSERT_TRUE(cluster_.upload_range(take_id_, 20, 25));
  cluster_.run_for(4s);
  ASSERT_EQ(cluster_.wait_for(client_.get_manifest(take_id_, 2))->stems(0).frame_count(), 25);
  clock_offset_ = -1h;
  ASSERT_TRUE(read_after_loss_of_all_marks());
  cluster_.append_range(take_id_, 30, 40);
  cluster_.run_for(20s);
  simulator::Node node(cluster_.simulation, "client-2");
  const std::unique_ptr<StoreClient> client = create_store_client(node.get_environment());
  cluster_.run_for(1s);
  const Result<pb::Manifest> manifest = cluster_.wait_for(client->get_manifest(take_id_, 2));
  node.process.kill();
  EXPECT_TRUE(manifest.has_error(ErrorCode::kNotFound));
}

TEST_F(HiddenRollback, KnownIssueStoresWithLateClocksReuseTheNumberOfAMixersFirstRevision) {
  hide_writes();
  seal_take();
  clock_offset_ = -1h;
  network_.add_partition({"client"}, kEtcdHosts);
  cluster_.simulation.etcd.lose_all_data();
  roll_back();
  cluster_.append_range(take_id_, 20, 40);
  ASSERT_TRUE(cluster_.wait_until_saved());
  seal_take();
  const Result<pb::Manifest> manifest = cluster_.wait_for(client_.get_manifest(take_id_, 1));
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(!manifest || manifest->stems(0).frame_count() == 20) << "WRONG-2", "WRONG-2");
}

TEST_F(HiddenRollback, RevisionsOfATakeFromAfterTheFloorCountFromOne) {
  seal_take();
  hide_writes();
  ASSERT_TRUE(read_after_loss_of_all_marks());
  network_.heal_partition(client_partition_);
  const TakeId take_id = cluster_.record_takes(1)[0];
  cluster_.append_range(take_id, 20, 30);
  cluster_.run_for(20s);
  EXPECT_EQ(cluster_.wait_for(client_.get_manifest(take_id))->revision(), 2);
}

TEST_F(HiddenRollback, NumberOfAHiddenFirstRevisionIsNotReused) {
  hide_writes();
  seal_take();
  // The stores seal the take again, because no room record lists it.
  ASSERT_TRUE(read_after_loss_of_all_marks()->is_recovered());
  cluster_.append_range(take_id_, 20, 40);
  ASSERT_TRUE(cluster_.wait_until_saved());
  seal_take();
  cluster_.start_store(1);
  network_.heal_partition(client_partition_);
  ASSERT_TRUE(cluster_.wait_until_settled());
  EXPECT_TRUE(cluster_.verify_take(take_id_));
  EXPECT_TRUE(cluster_.wait_for(client_.get_manifest(take_id_, 1)).has_error(ErrorCode::kNotFound));
}

TEST_F(HiddenRollback, SealerThatProposedBeforeTheRollbackCannotDecideAfterTheComparison) {
  hide_writes();
  const Future<> seal = cluster_.start_seal(make_description(take_id_, 40));
  ASSERT_TRUE(cluster_.simulation.world.run_until(
      [&] { return has_synced_proposal(cluster_.stores[0], take_id_); }, 10s));
  ASSERT_FALSE(cluster_.is_seal_decided(take_id_));
  auto& key_space = cluster_.simulation.etcd.get_key_space();
  const std::string key = kSealPrefix + format_take_id(take_id_);
  const cluster::Transaction delayed_decision{
      .conditions = {{key, key_space.get_entry(key).revision}}, .deletes = {key}};
  network_.add_partition({"mixer-0"}, {"store-0", "store-2"});
  roll_back();
  ASSERT_TRUE(cluster_.simulation.world.run_until(
      [&] { return cluster_.stores[0].service->is_ready(); }, 30s));
  EXPECT_TRUE(key_space.commit(delayed_decision).has_error(ErrorCode::kConflict));
}

TEST_F(HiddenRollback, RestartsBesideADeadStoreSkipNoNumberWhileEtcdKeepsItsData) {
  seal_take();
  cluster_.run_for(2s);
  cluster_.kill_store(1);
  for (const Duration duration : {3s, 30s}) {
    cluster_.start_store(0);
    cluster_.run_for(duration);
  }
  ASSERT_TRUE(cluster_.upload_range(take_id_, 20, 40));
  cluster_.run_for(20s);
  EXPECT_EQ(cluster_.wait_for(client_.get_manifest(take_id_))->revision(), 2);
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

TEST_F(HiddenRollback, KnownIssueListingCountsAThirdReplicaThatNeverHadTheDeletedTake) {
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
  const bool is_readable = static_cast<bool>(cluster_.read_take(take_id_));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_readable) << "WRONG-97", "WRONG-97");
}

TEST_F(HiddenRollback, DeletedTakeDoesNotReturnAfterALossOfEtcd) {
  seal_take();
  hide_writes();
  ASSERT_TRUE(cluster_.wait_for(client_.delete_take(take_id_)));
  cluster_.simulation.etcd.lose_all_data();
  roll_back();
  cluster_.run_for(1min);
  expect_reads_to_wait_for_other_copy();
  EXPECT_TRUE(cluster_.read_take(take_id_).has_error(ErrorCode::kNotFound));
}

TEST_F(HiddenRollback, DeletionNeedsTheThirdReplicaOrEtcd) {
  seal_take();
  cluster_.simulation.etcd.kill_all_members();
  cluster_.kill_store(2);
  EXPECT_TRUE(
      cluster_.wait_for(client_.delete_take(take_id_)).has_error(ErrorCode::kUnknownOutcome));
  cluster_.start_store(2);
  cluster_.stores[2].disk.set_sync_delay(500ms);
  cluster_.run_for(3s);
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
  network_.add_partition({"store-1"}, kEtcdHosts);
  cluster_.run_for(1s);
  ASSERT_EQ(cluster_.wait_for(client_.get_manifest(take_id_))->revision(), 2);
  cluster_.stores[0].disk.set_sync_delay({});
  cluster_.options.absent_timeout = 3s;
  roll_back();
  ASSERT_TRUE(cluster_.is_seal_decided(take_id_));
  // Some reads fall between the stores' comparison and their sweep of the revision keys.
  std::vector<Future<Result<pb::Manifest>>> reads;
  for (; reads.size() < 300; cluster_.run_for(100ms))
    reads.push_back(client_.get_manifest(take_id_));
  std::set<uint32_t> revisions;
  for (const auto& read : reads) {
    if (const Result<pb::Manifest> manifest = cluster_.wait_for(read))
      revisions.insert(manifest->revision());
  }
  EXPECT_EQ(revisions, std::set<uint32_t>{2});
}

TEST_F(HiddenRollback, MarkThatArrivesAfterTheComparisonWithdrawsTheTrust) {
  // Otherwise etcd has the mark before the comparison.
  network_.add_partition({"mixer-1"}, kEtcdHosts);
  cluster_.kill_store(2);
  partition_ = network_.add_partition({"store-0"}, {"mixer-0", "etcd-0", "etcd-1", "etcd-2"});
  cluster_.run_for(1s);
  old_image_ = cluster_.stores[0].disk.copy_image();
  cluster_.append_range(take_id_, 20, 40, 1);
  ASSERT_TRUE(cluster_.wait_until_saved());
  const auto witness_partition = network_.add_partition({"store-0"}, {"mixer-1"});
  roll_back();
  cluster_.run_for(40s);
  network_.heal_partition(witness_partition);
  cluster_.run_for(10s);
  const Future<> seal = cluster_.start_seal(make_description(take_id_, 40));
  cluster_.run_for(10s);
  expect_reads_to_wait_for_other_copy();
  cluster_.wait_for(seal);
  EXPECT_EQ(cluster_.wait_for(client_.get_manifest(take_id_, 1))->stems(0).frame_count(), 40);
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
    cluster.simulation.etcd.lose_all_data();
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
    cluster.simulation.etcd.lose_all_data();
    network.heal_partition(partition);
    partition = network.add_partition({"store-2"}, kEtcdHosts);
    ASSERT_TRUE(
        cluster.simulation.world.run_until([&] { return cluster.is_seal_decided(take_id); }, 20s));
    const auto peer_partition = network.add_partition({"store-1"}, {"store-2"});
    cluster.run_for(500ms);
    cluster.kill_store(1);

    cluster.simulation.etcd.lose_all_data();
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
    // A restart could hide a later winner, so the stores then skip the number 2.
    const auto manifest = cluster.wait_for(
        cluster.get_client().get_manifest(take_id, is_restarted ? kNewestRevision : 2));
    ASSERT_TRUE(manifest) << manifest.error().message;
    network.heal_partition(peer_partition);
    cluster.start_store(1);
    cluster.run_for(30s);
    EXPECT_EQ(cluster.wait_for(cluster.get_client().get_manifest(take_id, manifest->revision()))
                  ->stems(0)
                  .frame_count(),
              manifest->stems(0).frame_count());
    EXPECT_EQ(cluster.wait_for(cluster.get_client().get_manifest(take_id, 2))
                  .has_error(ErrorCode::kNotFound),
              is_restarted);
    EXPECT_TRUE(cluster.verify_take(take_id));
  }
}

TEST(EtcdLoss, RevisionThatWonBetweenTwoLossesKeepsItsContent) {
  expect_fixed_revision_after_two_losses(false);
}

TEST(EtcdLoss, NumberThatWonBetweenTwoLossesIsNotReusedAfterARestart) {
  expect_fixed_revision_after_two_losses(true);
}

bool is_first_revision_at_floor_announced(bool is_sealed_by_mixer) {
  StoreCluster cluster;
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  EXPECT_TRUE(cluster.wait_until_saved());
  cluster.kill_store(2);
  cluster.simulation.etcd.lose_all_data();
  cluster.start_store(0);
  if (is_sealed_by_mixer) cluster.start_seal(make_description(take_id, 20));
  EXPECT_TRUE(
      cluster.simulation.world.run_until([&] { return cluster.is_seal_decided(take_id); }, 2min));
  auto& key_space = cluster.simulation.etcd.get_key_space();
  pb::TakeState state;
  state.ParseFromString(key_space.get_entry(kSealPrefix + format_take_id(take_id)).value);
  EXPECT_GT(state.revision(), 1);
  return key_space.get_entry(cluster::get_revision_key(take_id, state.revision())).revision != 0;
}

TEST(EtcdLoss, MixersFirstRevisionAtTheFloorIsNotAnnouncedAsRevised) {
  EXPECT_FALSE(is_first_revision_at_floor_announced(true));
}

TEST(EtcdLoss, KnownIssueRecoveredFirstRevisionAtTheFloorIsAnnouncedAsRevised) {
  const bool is_announced = is_first_revision_at_floor_announced(false);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_announced) << "WRONG-95", "WRONG-95");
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
