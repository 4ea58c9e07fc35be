// When a restarted, rolled-back, empty or silent store counts in a quorum.

#include <gmock/gmock.h>

#include "store/client/replica.pb.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

/// Saves an open take on stores 0 and 1 while store 2 sees nothing of it.
TakeId save_on_first_two_stores(StoreCluster& cluster) {
  const auto partition = cluster.isolate_store(2);
  cluster.run_for(2s);
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  EXPECT_TRUE(cluster.wait_until_saved());
  cluster.kill_store(2);
  cluster.simulation.network.heal_partition(partition);
  return take_id;
}

size_t count_lost_stores(StoreCluster& cluster) {
  const MapPointer map = cluster.get_map();
  return std::ranges::count(map->stores(), pb::PRESENCE_LOST, &pb::PlacedStore::presence);
}

/// Starts the store as after `touch DATA_DIR/accept-data-loss`.
void start_accepting_data_loss(StoreCluster& cluster, size_t index) {
  cluster.options.accepts_data_loss = true;
  cluster.start_store(index);
  cluster.options.accepts_data_loss = false;
}

TEST(Trust, RollbackOfOneWriteThatOnlyAMixerSawMakesTheSealWaitForTheOtherCopy) {
  for (const bool is_restarted : {true, false}) {
    StoreCluster cluster;
    const TakeId take_id = save_on_first_two_stores(cluster);
    cluster.simulation.etcd.kill_all_members();
    const auto partition = cluster.simulation.network.add_partition({"store-0"}, {"store-1"});
    cluster.run_for(2s);
    const auto old_image = cluster.stores[0].disk.copy_image();
    cluster.append_range(take_id, 20, 21);
    ASSERT_TRUE(cluster.wait_until_saved());
    cluster.kill_store(1);
    cluster.simulation.network.heal_partition(partition);
    cluster.stores[0].disk.restore_image(old_image);
    if (is_restarted) cluster.start_store(0);
    cluster.start_store(2);
    cluster.simulation.etcd.restart_all_members();
    const Future<> seal = cluster.start_seal(make_description(take_id, 21));
    cluster.run_for(10min);
    EXPECT_FALSE(seal.is_ready());
    EXPECT_FALSE(cluster.stores[0].service->is_ready());
    cluster.start_store(1);
    cluster.wait_for(seal);
    EXPECT_TRUE(cluster.verify_take(take_id));
  }
}

TEST(Trust, SealOfACorruptChunkWaitsForTheOtherCopyEvenIfItsStoreIsLost) {
  StoreCluster cluster;
  const TakeId take_id = save_on_first_two_stores(cluster);
  cluster.kill_store(1);
  ASSERT_TRUE(cluster.stores[0].disk.truncate_blobs(1));
  cluster.start_store(2);
  const Future<> seal = cluster.start_seal(make_description(take_id, 20));
  cluster.run_for(6min);
  ASSERT_EQ(count_lost_stores(cluster), 1);
  EXPECT_FALSE(seal.is_ready());
  cluster.start_store(1);
  cluster.wait_for(seal);
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Trust, RolledBackStoreAnswersNoReadWithAPeerThatMissedTheDeletion) {
  StoreCluster cluster;
  const TakeId take_id = cluster.record_takes(1)[0];
  cluster.run_for(1s);
  // For the stores, the outage begins here. The client needs etcd to confirm a write on two
  // replicas.
  const auto etcd_partition = cluster.simulation.network.add_partition(
      {"store-0", "store-1", "store-2"}, {"etcd-0", "etcd-1", "etcd-2"});
  const auto old_image = cluster.stores[0].disk.copy_image();
  const auto partition = cluster.isolate_store(2);
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().delete_take(take_id)));
  cluster.simulation.etcd.kill_all_members();
  cluster.kill_store(1);
  cluster.kill_store(2);
  cluster.stores[0].disk.restore_image(old_image);
  cluster.simulation.network.heal_partition(partition);
  for (const size_t index : {0, 2}) cluster.start_store(index);
  cluster.run_for(1min);
  EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kUnavailable));
  cluster.start_store(1);
  cluster.simulation.network.heal_partition(etcd_partition);
  cluster.simulation.etcd.restart_all_members();
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kNotFound));
}

TEST(Trust, NeitherATimerNorADrainWritesOffASecondReplica) {
  StoreCluster cluster(5);
  ASSERT_TRUE(cluster.wait_until_settled());
  const MapPointer map = cluster.get_map();
  const auto is_on_first_three = [&](TakeId take_id) {
    return std::ranges::max(get_replicas(get_group(*map, take_id.room_id))) == 2;
  };
  TakeId take_id = cluster.draw_take_id();
  while (!is_on_first_three(take_id)) take_id = cluster.draw_take_id();
  cluster.simulation.network.add_partition({"mixer-0"}, {"store-2"});
  cluster.append_range(take_id, 0, 20);
  ASSERT_TRUE(cluster.wait_until_saved());
  for (const size_t index : {0, 1}) cluster.kill_store(index);
  const Future<> seal = cluster.start_seal(make_description(take_id, 20), 1);
  cluster.run_for(11min);
  EXPECT_EQ(count_lost_stores(cluster), 1);
  const Status drain = cluster.wait_for(cluster.get_client().drain_store("store-1"));
  ASSERT_TRUE(drain.has_error(ErrorCode::kConflict));
  EXPECT_THAT(drain.error().message, testing::HasSubstr("store-0 is already lost"));
  cluster.run_for(30s);
  EXPECT_FALSE(seal.is_ready());
  cluster.stores[0].disk.wipe_contents();
  for (const size_t index : {0, 1}) cluster.start_store(index);
  cluster.accept_loss(0);
  cluster.wait_for(seal);
  EXPECT_TRUE(cluster.verify_take(take_id));
}

/// Restarts every store on an empty disk, and returns the real ones.
std::vector<harness::SimulatedDisk::Image> miss_all_mounts(StoreCluster& cluster) {
  std::vector<harness::SimulatedDisk::Image> images;
  for (size_t index = 0; index < cluster.stores.size(); ++index) {
    images.push_back(cluster.stores[index].disk.copy_image());
    cluster.stores[index].disk.wipe_contents();
    cluster.start_store(index);
  }
  return images;
}

TEST(Trust, EmptyDirectoriesAnswerNothingUntilTheDisksAreMounted) {
  StoreCluster cluster;
  const TakeId take_id = cluster.record_takes(1)[0];
  const auto images = miss_all_mounts(cluster);
  cluster.run_for(30s);
  for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
  cluster.run_for(6min);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_FALSE(cluster.stores[index].service->is_ready());
    EXPECT_EQ(cluster.get_store_state(index), pb::STORE_STATE_CATCHING_UP);
  }
  EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kUnavailable));
  EXPECT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-1"))
                  .has_error(ErrorCode::kUnavailable));
  EXPECT_NE(cluster.get_writer().get_refusal_reason(), "");

  for (size_t index = 0; index < 3; ++index) {
    cluster.stores[index].disk.restore_image(images[index]);
    cluster.start_store(index);
  }
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Trust, OperatorCanStartAfreshOnEmptyDirectories) {
  StoreCluster cluster;
  const TakeId old_take_id = cluster.record_takes(1)[0];
  miss_all_mounts(cluster);
  cluster.run_for(10s);
  for (size_t index = 0; index < 3; ++index) start_accepting_data_loss(cluster, index);
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(cluster.read_take(old_take_id).has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(cluster.verify_takes(cluster.record_takes(1)));
}

TEST(Trust, OperatorCanRebuildFromTheLastReplica) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(10);
  cluster.run_for(1s);
  cluster.kill_store(0);
  cluster.stores[1].disk.wipe_contents();
  cluster.start_store(1);
  cluster.run_for(6min);
  EXPECT_TRUE(cluster.read_take(take_ids[0]).has_error(ErrorCode::kUnavailable));
  cluster.stores[0].disk.wipe_contents();
  for (const size_t index : {0, 1}) start_accepting_data_loss(cluster, index);
  cluster.run_for(7s);
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(cluster.has_three_copies());
}

/// Records a take, accepts the loss of all disks, erases user-2, and returns store 0's former disk.
auto abandon_disks(StoreCluster& cluster, TakeId& take_id) {
  take_id = cluster.record_takes(1)[0];
  cluster.run_for(1s);
  auto image = cluster.stores[0].disk.copy_image();
  miss_all_mounts(cluster);
  for (size_t index = 0; index < 3; ++index) start_accepting_data_loss(cluster, index);
  EXPECT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-2")));
  return image;
}

TEST(Trust, AbandonedDiskJoinsOnlyAfterItsReadmission) {
  for (const size_t index : {0, 3}) {
    StoreCluster cluster;
    TakeId take_id;
    const auto image = abandon_disks(cluster, take_id);
    // The erasure applies to the take when it returns.
    std::erase_if(cluster.appended_frames, [](const FrameId& id) { return id.member_id == 2; });
    std::erase_if(cluster.saved_frames,
                  [](const auto& entry) { return entry.first.member_id == 2; });
    if (index == 3) cluster.add_store("rack-3");
    for (int start_count = 0; start_count < 2; ++start_count) {
      cluster.kill_store(index);
      if (start_count == 0) cluster.stores[index].disk.restore_image(image);
      cluster.start_store(index);
      cluster.run_for(40s);
      EXPECT_FALSE(cluster.stores[index].service->is_ready());
      EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kNotFound));
    }
    for (const bool readmits_disk : {true, false}) {
      cluster.options.readmits_disk = readmits_disk;
      cluster.start_store(index);
      cluster.run_for(20s);
      ASSERT_TRUE(cluster.wait_until_settled());
      EXPECT_TRUE(cluster.stores[index].service->is_ready());
      EXPECT_TRUE(cluster.verify_take(take_id));
    }
  }
}

TEST(Trust, AbandonedDiskAnswersNoReadWhileItReachesNeitherPeersNorEtcd) {
  StoreCluster cluster;
  TakeId take_id;
  const auto image = abandon_disks(cluster, take_id);
  cluster.simulation.etcd.kill_all_members();
  cluster.kill_store(0);
  cluster.stores[0].disk.restore_image(image);
  cluster.simulation.network.add_partition({"store-0"}, {"store-1", "store-2"});
  cluster.start_store(0);
  for (int read_count = 0; read_count < 20; ++read_count) {
    cluster.run_for(500ms);
    EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kNotFound));
  }
}

TEST(Trust, NewerDiskIsAbandonedIfItsBackupRestartedBeforeAcceptingTheLoss) {
  StoreCluster cluster;
  cluster.run_for(2s);
  std::vector<harness::SimulatedDisk::Image> backups;
  backups.reserve(cluster.stores.size());
  for (StoreCluster::Store& store : cluster.stores) backups.push_back(store.disk.copy_image());
  const TakeId take_id = cluster.record_takes(1)[0];
  cluster.run_for(2s);
  const auto newer_image = cluster.stores[0].disk.copy_image();
  for (size_t index = 0; index < 3; ++index) cluster.kill_store(index);
  for (size_t index = 0; index < 3; ++index) {
    cluster.stores[index].disk.restore_image(backups[index]);
    cluster.start_store(index);
  }
  cluster.run_for(30s);
  for (size_t index = 0; index < 3; ++index) start_accepting_data_loss(cluster, index);
  cluster.run_for(10s);
  for (const bool is_backup : {true, false}) {
    cluster.kill_store(0);
    cluster.stores[0].disk.restore_image(is_backup ? backups[0] : newer_image);
    cluster.start_store(0);
    cluster.run_for(20s);
    EXPECT_EQ(cluster.stores[0].service->is_ready(), is_backup);
    EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kNotFound));
  }
}

TEST(Trust, ReplacementAfterAnAcceptedLossNeedsNoReadmission) {
  StoreCluster cluster;
  TakeId take_id;
  abandon_disks(cluster, take_id);
  const std::vector<TakeId> take_ids = cluster.record_takes(3);
  for (const bool is_wiped : {true, false}) {
    cluster.kill_store(0);
    if (is_wiped) cluster.stores[0].disk.wipe_contents();
    cluster.start_store(0);
    cluster.run_for(10s);
    EXPECT_TRUE(cluster.stores[0].service->is_ready());
    EXPECT_TRUE(cluster.verify_takes(take_ids));
  }
}

TEST(Trust, StoresThatAcceptALossWaitForTheLastReplica) {
  StoreCluster cluster(3, 1, {.lost_timeout = 1min});
  const TakeId take_id = cluster.record_takes(1)[0];
  cluster.run_for(1s);
  cluster.kill_store(0);
  for (const size_t index : {1, 2}) {
    cluster.stores[index].disk.wipe_contents();
    start_accepting_data_loss(cluster, index);
  }
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    cluster.run_for(90s);
    EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kUnavailable));
    EXPECT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-1"))
                    .has_error(ErrorCode::kUnavailable));
    for (const size_t index : {1, 2}) cluster.start_store(index);
  }
  cluster.start_store(0);
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Trust, WipedStoreCountsInExactlyTheGroupsThatItHasCompared) {
  StoreCluster cluster(4);
  ASSERT_TRUE(cluster.wait_until_settled());
  const std::vector<TakeId> take_ids = cluster.record_takes(24);
  const MapPointer map = cluster.get_map();
  cluster.kill_store(3);
  cluster.stores[0].disk.wipe_contents();
  cluster.start_store(0);
  cluster.run_for(5100ms);
  cluster.kill_store(1);
  std::vector<Future<Result<TakePage>>> reads;
  reads.reserve(take_ids.size());
  for (const TakeId take_id : take_ids)
    reads.push_back(cluster.get_client().list_room_takes(take_id.room_id, "", 1));
  size_t read_count = 0;
  for (size_t index = 0; index < take_ids.size(); ++index) {
    const Result<TakePage> page = cluster.wait_for(reads[index]);
    const auto replicas = get_replicas(get_group(*map, take_ids[index].room_id));
    EXPECT_EQ(static_cast<bool>(page), std::ranges::count(replicas, 3) == 0);
    if (page) read_count += page->manifests.size();
  }
  EXPECT_GT(read_count, 0);
}

TEST(Trust, FrozenStoreThatWasReplacedUnderItsIdIsNotVerifiedWhenItResumes) {
  StoreCluster cluster;
  const TakeId take_id = cluster.record_takes(1)[0];
  cluster.run_for(1s);
  cluster.stores[2].node->process.pause();
  cluster.run_for(7s);
  cluster.stores.push_back({"store-2", "rack-2", "store-3"});
  cluster.start_store(3);
  cluster.run_for(20s);
  cluster.kill_store(1);
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().delete_take(take_id)));
  for (const size_t index : {0, 3}) cluster.kill_store(index);
  cluster.stores[2].node->process.resume();
  cluster.start_store(1);
  for (int read_count = 0; read_count < 20; ++read_count) {
    cluster.run_for(1s);
    ASSERT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kUnavailable));
  }
  cluster.start_store(0);
  cluster.accept_loss(2);
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(cluster.stores[2].service->is_ready());
}

/// Freezes store 2, replaces it at the same address, deletes a take on the replacement and store 0
/// alone, and resumes the frozen store beside store 1. Returns whether the first read has the take.
bool read_from_resumed_store(bool is_etcd_reachable, bool is_peer_reachable,
                             bool has_reader_current_map = true, bool has_peer_current_map = true) {
  StoreCluster cluster;
  simulator::Network& network = cluster.simulation.network;
  const TakeId take_id = cluster.record_takes(1)[0];
  cluster.run_for(1s);
  std::optional<simulator::Node> node;
  std::unique_ptr<StoreClient> client;
  const auto start_reader = [&] {
    client = create_store_client(node.emplace(cluster.simulation, "client-1").get_environment());
    cluster.run_for(1s);
  };
  if (!has_reader_current_map) {
    start_reader();
    network.add_partition({"client-1"}, {"etcd-0", "etcd-1", "etcd-2"});
  }
  if (!has_peer_current_map) network.add_partition({"store-1"}, {"etcd-0", "etcd-1", "etcd-2"});
  const auto frozen_partition = cluster.isolate_store(2);
  cluster.run_for(10ms);
  cluster.stores[2].node->process.pause();
  cluster.run_for(11s);
  network.heal_partition(frozen_partition);
  cluster.stores.push_back({"store-2", "rack-2", "store-2"});
  network.add_partition({"mixer-0", "mixer-1"}, {"store-2"});
  cluster.start_store(3);
  if (has_peer_current_map) {
    cluster.run_for(10s);
  } else {
    EXPECT_TRUE(cluster.simulation.world.run_until(
        [&] { return cluster.stores[3].service->is_ready(); }, 10s));
  }
  const auto store_partition = network.add_partition({"store-1"}, {"store-0", "store-2", "client"});
  EXPECT_TRUE(cluster.wait_for(cluster.get_client().delete_take(take_id)));
  network.add_partition({"client"}, {"store-1", "store-2"});
  for (const size_t index : {0, 3}) cluster.kill_store(index);
  cluster.run_for(11s);

  if (has_reader_current_map) start_reader();
  if (!is_etcd_reachable) cluster.simulation.etcd.kill_all_members();
  if (is_peer_reachable) network.heal_partition(store_partition);
  cluster.stores[2].node->transport.start_listening();
  const Future<Result<pb::Manifest>> read = client->get_manifest(take_id);
  cluster.run_for(1ms);
  cluster.stores[2].node->process.resume();
  const bool is_readable = static_cast<bool>(cluster.wait_for(read));
  node->process.kill();
  return is_readable;
}

TEST(Trust, StoreThatResumesAtItsReplacementsAddressGivesNoOldAnswer) {
  EXPECT_FALSE(read_from_resumed_store(true, true));
  EXPECT_FALSE(read_from_resumed_store(true, false));
  EXPECT_FALSE(read_from_resumed_store(false, true));
  EXPECT_FALSE(read_from_resumed_store(false, false));
}

TEST(Trust, RebuiltStoreLearnsOfItsReplacementFromAPeer) {
  StoreCluster cluster;
  cluster.record_takes(1);
  cluster.kill_store(2);
  cluster.stores[2].disk.wipe_contents();
  cluster.start_store(2);
  cluster.run_for(20s);
  cluster.stores[2].node->process.pause();
  cluster.stores.push_back({"store-2", "rack-2", "store-2"});
  cluster.start_store(3);
  cluster.run_for(20s);
  for (const size_t index : {0, 3}) cluster.kill_store(index);
  cluster.simulation.etcd.kill_all_members();
  cluster.stores[2].node->transport.start_listening();
  cluster.stores[2].node->process.resume();
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.stores[2].service->is_ready());
}

TEST(Trust, StoreOnTheBackupOfARebuiltPeerWaitsForBothPeers) {
  StoreCluster cluster;
  cluster.kill_store(2);
  cluster.run_for(20s);
  cluster.stores[2].disk.wipe_contents();
  cluster.start_store(2);
  cluster.run_for(20s);
  const auto peer_image = cluster.stores[2].disk.copy_image();
  cluster.kill_store(2);
  const TakeId take_id = cluster.record_takes(1)[0];
  // Until its key is deleted, etcd has the seal.
  cluster.run_for(2s);
  for (const size_t index : {0, 1}) cluster.kill_store(index);
  // Outlasts the calls to store 2.
  cluster.run_for(11s);
  cluster.stores[1].disk.restore_image(peer_image);
  for (const size_t index : {1, 2}) cluster.start_store(index);
  cluster.run_for(6min);
  EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kUnavailable));
  cluster.start_store(0);
  cluster.accept_loss(1);
  EXPECT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Trust, DiskFromBeforeTheStoreJoinedTheMapWaitsForBothPeers) {
  StoreCluster cluster(2);
  const auto old_image = cluster.stores[0].disk.copy_image();
  cluster.add_store("rack-2");
  cluster.run_for(5s);
  const TakeId take_id = cluster.record_takes(1)[0];
  for (const size_t index : {0, 1}) cluster.kill_store(index);
  cluster.stores[0].disk.restore_image(old_image);
  cluster.start_store(0);
  cluster.run_for(6min);
  EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kUnavailable));
}

TEST(Trust, VerificationUnderAnOutdatedMapDoesNotCoverTheGroupsOfTheCurrentOne) {
  StoreCluster cluster;
  simulator::Network& network = cluster.simulation.network;
  // Unreachable stores join the map, but get no groups.
  auto partition = network.add_partition({"store-3", "store-4"}, {"store-0", "store-1", "store-2"});
  for (int count = 0; count < 2; ++count) cluster.add_store("");
  cluster.run_for(5s);
  const auto old_image = cluster.stores[3].disk.copy_image();
  network.add_partition({"store-4"},
                        {"store-0", "store-1", "store-2", "etcd-0", "etcd-1", "etcd-2"});
  const auto peer_partition = network.add_partition({"store-4"}, {"store-3"});
  network.heal_partition(partition);
  cluster.run_for(1min);
  ASSERT_GT(cluster.sum_metric(3, "cuckoo_store_groups"), 0);

  cluster.kill_store(3);
  cluster.stores[3].disk.restore_image(old_image);
  network.add_partition({"store-3"}, {"store-0", "store-1", "store-2"});
  partition = network.add_partition({"store-3"}, {"etcd-0", "etcd-1", "etcd-2"});
  network.heal_partition(peer_partition);
  cluster.start_store(3);
  cluster.run_for(7s);
  EXPECT_FALSE(cluster.stores[3].service->is_ready());
  network.heal_partition(partition);
  ASSERT_TRUE(cluster.simulation.world.run_until(
      [&] { return cluster.sum_metric(3, "cuckoo_store_groups") > 0; }, 7s));
  EXPECT_FALSE(cluster.stores[3].service->is_ready());
}

TEST(Trust, MetricFollowsTheTrustWhileEtcdIsDown) {
  StoreCluster cluster;
  cluster.simulation.etcd.kill_all_members();
  cluster.run_for(10s);
  cluster.kill_store(1);
  cluster.stores[0].disk.wipe_contents();
  cluster.run_for(10s);
  Metrics metrics;
  cluster.stores[0].service->collect_metrics(metrics);
  EXPECT_EQ(std::ranges::find(metrics, std::string("cuckoo_store_trust"), &Metric::name)->value,
            double{pb::TRUST_EMPTY});
}

TEST(Trust, ReaderWithAnOldMapLearnsOfAReplacementFromAnotherReplica) {
  EXPECT_FALSE(read_from_resumed_store(false, false, false));
}

TEST(Trust, ReplicaWithAnOldMapRevealsAReplacementThatItHasPolled) {
  EXPECT_FALSE(read_from_resumed_store(false, false, false, false));
  EXPECT_FALSE(read_from_resumed_store(false, true, false, false));
}

TEST(Trust, ReplacementOnACopiedDiskAcknowledgesNothingUntilBothPeersKnowOfIt) {
  StoreCluster cluster;
  simulator::Network& network = cluster.simulation.network;
  const TakeId take_id = cluster.record_takes(1)[0];
  simulator::Node node(cluster.simulation, "client-1");
  const std::unique_ptr<StoreClient> client = create_store_client(node.get_environment());
  cluster.run_for(1s);
  network.add_partition({"client-1", "store-1"},
                        {"store-0", "client", "etcd-0", "etcd-1", "etcd-2"});
  network.add_partition({"store-2"}, {"store-1"});
  cluster.stores[2].node->process.pause();
  cluster.stores.push_back({"store-2", "rack-2", "store-2"});
  cluster.stores[3].disk.restore_image(cluster.stores[2].disk.copy_image());
  cluster.start_store(3);
  cluster.run_for(40s);
  const bool is_deleted =
      static_cast<bool>(cluster.wait_for(cluster.get_client().delete_take(take_id)));
  network.add_partition({"store-2"}, {"client", "mixer-0", "mixer-1"});
  for (const size_t index : {0, 3}) cluster.kill_store(index);
  cluster.simulation.etcd.kill_all_members();
  cluster.stores[2].node->transport.start_listening();
  cluster.stores[2].node->process.resume();
  const bool is_readable = static_cast<bool>(cluster.wait_for(client->get_manifest(take_id)));
  node.process.kill();
  EXPECT_FALSE(is_deleted);
  EXPECT_TRUE(is_readable);
}

TEST(Trust, AcknowledgementOfAReplacedProcessDoesNotCount) {
  StoreCluster cluster;
  simulator::Network& network = cluster.simulation.network;
  const TakeId take_id = cluster.record_takes(1)[0];
  const auto isolation = cluster.isolate_store(2);
  cluster.run_for(10ms);
  cluster.stores[2].node->process.pause();
  cluster.run_for(11s);
  network.heal_partition(isolation);
  cluster.stores.push_back({"store-2", "rack-2", "store-2"});
  cluster.start_store(3);
  cluster.run_for(10s);
  cluster.kill_store(3);
  network.add_partition({"store-2"}, {"store-0", "store-1", "etcd-0", "etcd-1", "etcd-2"});
  network.add_partition({"mixer-0", "client"}, {"store-1"});
  cluster.stores[2].node->transport.start_listening();
  cluster.stores[2].node->process.resume();
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.stores[2].service->is_ready());
  cluster.append_range(take_id, 20, 30);
  EXPECT_FALSE(cluster.wait_until_saved(20s));
  EXPECT_FALSE(cluster.upload_range(take_id, 30, 40));
}

TEST(Trust, PeersRememberAReplacementThroughTheirRestarts) {
  StoreCluster cluster;
  simulator::Network& network = cluster.simulation.network;
  const auto isolation = cluster.isolate_store(2);
  cluster.run_for(10ms);
  cluster.stores[2].node->process.pause();
  cluster.run_for(11s);
  network.heal_partition(isolation);
  cluster.stores.push_back({"store-2", "rack-2", "store-2"});
  cluster.start_store(3);
  cluster.run_for(10s);
  cluster.kill_store(3);
  cluster.simulation.etcd.kill_all_members();
  for (const size_t index : {0, 1}) cluster.start_store(index);
  cluster.stores[2].node->transport.start_listening();
  cluster.stores[2].node->process.resume();
  cluster.run_for(3s);
  const auto poll = cluster.call_store<pb::PollChangesResponse>(2, pb::PollChangesRequest(), 1s);
  EXPECT_NE(cluster.wait_for(poll)->trust(), pb::TRUST_VERIFIED);
}

/// By node id, of the stores that a group waits for.
std::map<std::string, uint32_t> get_waiting_group_counts(StoreCluster& cluster) {
  std::map<std::string, uint32_t> counts;
  const auto statuses = cluster.wait_for(cluster.get_client().get_store_statuses());
  for (const pb::StoreStatus& status : *statuses) {
    if (status.waiting_group_count() != 0) counts[status.node_id()] = status.waiting_group_count();
  }
  return counts;
}

TEST(Trust, RestartBesideADeadStoreWaitsUntilItReturnsOrIsReplaced) {
  for (const bool is_replaced : {false, true}) {
    StoreCluster cluster;
    const TakeId take_id = cluster.record_takes(1)[0];
    cluster.kill_store(2);
    cluster.run_for(5s);
    EXPECT_TRUE(get_waiting_group_counts(cluster).empty());
    cluster.start_store(0);
    cluster.append_range(take_id, 20, 30);
    cluster.run_for(7min);
    ASSERT_EQ(cluster.get_store_state(2), pb::STORE_STATE_LOST);
    EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kUnavailable));
    EXPECT_FALSE(cluster.wait_until_saved(1s));
    EXPECT_THAT(get_waiting_group_counts(cluster),
                testing::ElementsAre(testing::Pair("store-2", kGroupCount)));
    Metrics metrics;
    cluster.stores[1].service->collect_metrics(metrics);
    std::erase_if(metrics, [](const Metric& metric) {
      return metric.name != "cuckoo_store_waiting_groups" || metric.value == 0;
    });
    ASSERT_EQ(metrics.size(), 1);
    EXPECT_EQ(metrics[0].labels.at("awaited_store"), "store-2");

    if (is_replaced) cluster.stores[2].disk.wipe_contents();
    cluster.start_store(2);
    if (is_replaced) {
      // Nothing proves that store 0's disk is not an older one.
      EXPECT_FALSE(cluster.wait_until_saved(30s));
      cluster.accept_loss(2);
    }
    EXPECT_TRUE(cluster.wait_until_saved(3s));
    ASSERT_TRUE(cluster.wait_until_settled());
    cluster.run_for(10s);
    EXPECT_TRUE(cluster.verify_take(take_id));
    EXPECT_TRUE(get_waiting_group_counts(cluster).empty());
  }
}

TEST(Trust, IsolatedStoreNamesNoHealthyStoreAsAwaited) {
  StoreCluster cluster;
  cluster.isolate_store(2);
  cluster.run_for(20s);
  for (size_t index = 0; index < 3; ++index)
    EXPECT_EQ(cluster.sum_metric(index, "cuckoo_store_waiting_groups"), 0);
}

TEST(Trust, WritersOfferNewRoomsOnlyTheGroupsThatDoNotWait) {
  StoreCluster cluster(4);
  ASSERT_TRUE(cluster.wait_until_settled());
  const MapPointer map = cluster.get_map();
  GroupSet shared_groups;
  for (uint32_t index = 0; index < kGroupCount; ++index) {
    const auto replicas = get_replicas(map->groups(index));
    shared_groups[index] = std::ranges::count(replicas, 2) == 0;
  }
  // Their acknowledgements count after 2 s, but they are not verified in their common groups.
  for (const size_t index : {0, 1}) cluster.start_store(index);
  cluster.run_for(2s);
  cluster.kill_store(3);
  for (const Duration duration : {4s, 60s}) {
    cluster.run_for(duration);
    EXPECT_EQ(cluster.get_writer().get_unusable_groups(), shared_groups);
    EXPECT_EQ(cluster.get_writer().get_refusal_reason(), "");
  }
  cluster.start_store(3);
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(cluster.get_writer().get_unusable_groups().none());
}

TEST(Trust, EmptyReplacementBesideADiskThatIsKnownToBeOlderWaitsForAnOperator) {
  for (const bool is_former_disk_found : {true, false}) {
    StoreCluster cluster;
    const auto old_image = cluster.stores[0].disk.copy_image();
    const TakeId take_id = save_on_first_two_stores(cluster);
    cluster.run_for(2s);
    for (const size_t index : {0, 1}) cluster.kill_store(index);
    const auto former_image = cluster.stores[1].disk.copy_image();
    cluster.stores[0].disk.restore_image(old_image);
    cluster.stores[1].disk.wipe_contents();
    for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
    pb::TakeDescription description = make_description(take_id, 20);
    description.mutable_participants(0)->set_is_complete(true);
    const Future<> seal = cluster.start_seal(description);
    cluster.run_for(1min);
    EXPECT_FALSE(seal.is_ready());
    EXPECT_THAT(get_waiting_group_counts(cluster),
                testing::ElementsAre(testing::Key("store-0"), testing::Key("store-1")));

    if (is_former_disk_found) {
      cluster.stores[1].disk.restore_image(former_image);
      cluster.start_store(1);
    } else {
      start_accepting_data_loss(cluster, 1);
    }
    cluster.accept_loss(0);
    cluster.wait_for(seal);
    const auto manifest = cluster.wait_for(cluster.get_client().get_manifest(take_id));
    EXPECT_EQ(manifest->lost_ranges().empty(), is_former_disk_found);
    EXPECT_EQ(manifest->description().participants(0).is_complete(), is_former_disk_found);
  }
}

TEST(Trust, SecondProcessWithTheSameIdCountsAsARestart) {
  StoreCluster cluster;
  const TakeId take_id = cluster.record_takes(1)[0];
  cluster.run_for(1s);
  cluster.kill_store(2);
  cluster.stores.push_back({"store-0", "rack-0", "store-3"});
  cluster.start_store(3);
  cluster.run_for(4s);
  cluster.kill_store(3);
  cluster.run_for(40s);
  EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kUnavailable));
  cluster.start_store(2);
  cluster.run_for(7s);
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Trust, ReplacedProcessThatReturnsLeavesItsReplacementVerified) {
  StoreCluster cluster;
  const TakeId take_id = cluster.record_takes(1)[0];
  cluster.stores.push_back({"store-0", "rack-0", "store-3"});
  const auto partition = cluster.simulation.network.add_partition(
      {"store-0"}, {"store-1", "store-2", "store-3", "etcd-0", "etcd-1", "etcd-2"});
  cluster.run_for(7s);
  cluster.start_store(3);
  cluster.run_for(20s);
  cluster.simulation.network.heal_partition(partition);
  cluster.run_for(30s);
  EXPECT_FALSE(cluster.stores[0].service->is_ready());
  cluster.kill_store(2);
  for (int read_count = 0; read_count < 20; ++read_count) {
    cluster.run_for(1s);
    ASSERT_TRUE(cluster.verify_take(take_id));
  }
}

TEST(Trust, RebuildOfOpenTakesEndsDuringUpdatesOfTheMapThatMoveNoGroup) {
  StoreCluster cluster;
  cluster.append_range(cluster.draw_take_id(), 0, 20);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.stores[2].disk.wipe_contents();
  cluster.stores[2].disk.set_sync_delay(300ms);
  cluster.start_store(2);
  for (int update_count = 0; update_count < 100; ++update_count) {
    pb::PlacementMap map = *cluster.get_map();
    map.set_version(map.version() + 1);
    ASSERT_TRUE(cluster.simulation.etcd.get_key_space().commit(
        {.puts = {{kPlacementKey, map.SerializeAsString()}}}));
    cluster.run_for(200ms);
  }
  EXPECT_TRUE(cluster.stores[2].service->is_ready());
}

TEST(Trust, LongRebuildDoesNotKeepUpdatingThePlacementMap) {
  StoreCluster cluster(4);
  ASSERT_TRUE(cluster.wait_until_settled());
  cluster.kill_store(3);
  cluster.stores[0].disk.wipe_contents();
  cluster.start_store(0);
  std::set<uint64_t> versions;
  for (int second = 0; second < 60; ++second) {
    for (int take_count = 0; take_count < 8; ++take_count)
      cluster.append_range(cluster.draw_take_id(), 0, 1);
    cluster.run_for(1s);
    if (second >= 30) versions.insert(cluster.get_map()->version());
  }
  EXPECT_EQ(versions.size(), 1);
}

TEST(Trust, NewStoresThatRestartBeforeTheyLearnTheFirstMapNeedNoOperator) {
  StoreCluster cluster(2);
  cluster.add_store("");
  ASSERT_TRUE(
      cluster.simulation.world.run_until([&] { return cluster.get_map() != nullptr; }, 1min));
  for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
  EXPECT_TRUE(cluster.wait_until_settled());
}

}  // namespace
}  // namespace cuckoo::store
