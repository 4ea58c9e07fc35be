#include <gtest/gtest.h>

#include "cluster/keys.h"
#include "mixer/commands/room_record.h"
#include "mixer/failover/peer_set.h"
#include "tests/known_issue.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

template <typename Response>
Result<Response> call_mixer(MixerCluster& cluster, size_t index, const auto& request) {
  return cluster.simulation.world.wait_for(cluster.get_backend().transport.call<Response>(
      cluster.mixers[index].node.process.get_host(), request, 1s));
}

uint32_t get_reserved_seats(MixerCluster& cluster, size_t index) {
  return call_mixer<pb::MixerLoad>(cluster, index, pb::MixerLoadRequest())->reserved_seats();
}

/// Creates rooms of two seats on each of the first three mixers until it refuses one.
void fill_mixers(MixerCluster& cluster, RoomId next_room_id) {
  for (size_t index = 0; index < 3; ++index) {
    while (cluster.create_room(next_room_id, 2, index)) ++next_room_id;
  }
  cluster.run_for(2s);
}

TEST(Admission, KeepsTheReserveSpreadsStandbysAndResumes) {
  MixerCluster cluster(3);
  std::map<std::string, int> first_standby_counts;
  RoomId room_id = 1;
  for (; const auto state = cluster.create_room(room_id, 2); ++room_id)
    ++first_standby_counts[state->placement().mixers(1).node_id()];
  constexpr int kRoomsPerPeer = MixerCluster::kThreadSeatLimit / 3 / 2;
  EXPECT_EQ(first_standby_counts,
            (std::map<std::string, int>{{"mixer-1", kRoomsPerPeer}, {"mixer-2", kRoomsPerPeer}}));
  EXPECT_TRUE(cluster.create_room(room_id, 2).has_error(ErrorCode::kNoCapacity));
  ASSERT_TRUE(cluster.apply_command(1, make_command(pb::COMMAND_CLOSE)));
  EXPECT_TRUE(cluster.create_room(room_id, 2));
}

TEST(Admission, OnlyTheMixerThatHasCreatedARoomRegistersItWithTheStores) {
  MixerCluster cluster;
  ASSERT_TRUE(cluster.create_room(1, 2));
  EXPECT_FALSE(cluster.create_room(1, 2, 3));
  EXPECT_EQ(cluster.registered_room_ids, std::vector<RoomId>{1});
}

TEST(Admission, ARoomWithoutMembersOutlivesItsPrimary) {
  MixerCluster cluster;
  ASSERT_TRUE(cluster.create_room(1, 2));
  cluster.run_for(1s);
  cluster.mixers[0].node.process.kill();
  cluster.run_for(8s);
  EXPECT_NE(&cluster.get_placed_mixer(1, 0), &cluster.mixers[0]);
  EXPECT_NE(cluster.add_singer(1, "first").session->get_member().id(), 0);
}

TEST(Admission, SurvivorsRegainTheirReserveWhenAMixerIsAdded) {
  MixerCluster cluster(3);
  RoomId room_count = 0;
  for (size_t index = 0; index < 3; ++index) {
    while (cluster.create_room(room_count + 1, 2, index)) ++room_count;
  }
  cluster.run_for(1s);
  cluster.mixers[0].node.process.kill();
  cluster.run_for(10s);
  cluster.mixers.emplace_back(cluster, "mixer-3");
  cluster.run_for(20s);
  std::map<const MixerHost*, RoomId> room_counts;
  for (RoomId room_id = 1; room_id <= room_count; ++room_id)
    ++room_counts[&cluster.get_placed_mixer(room_id, 0)];
  for (size_t index = 1; index <= 3; ++index)
    EXPECT_EQ(room_counts[&cluster.mixers[index]], room_count / 3);
}

TEST(Admission, TheLoserOfACreationRaceDoesNotDisturbTheWinner) {
  MixerCluster cluster(3);
  cluster.simulation.etcd.set_commit_delay(300ms);
  // Either mixer's endpoint id can be the higher one.
  for (const size_t winner_index : {0, 1}) {
    const RoomId room_id = 1 + winner_index;
    auto offer = cluster.offer_room(room_id, 2, winner_index);
    cluster.run_for(200ms);
    EXPECT_TRUE(cluster.create_room(room_id, 2, 1 - winner_index).has_error(ErrorCode::kConflict));
    cluster.run_for(12s);
    EXPECT_EQ(cluster.read_record(room_id).state().placement().epoch(),
              offer.take_value()->placement().epoch());
  }
}

TEST(PeerSet, IsBoundedSymmetricAndSpreadOverRacks) {
  for (const int mixer_count : {30, 300}) {
    std::map<std::string, pb::NodeRecord> nodes;
    for (int index = 0; index < mixer_count; ++index) {
      pb::NodeRecord& node = nodes[std::to_string(index)];
      node.set_id(std::to_string(index));
      node.set_role(pb::NODE_ROLE_MIXER);
      node.set_rack(std::to_string(index / 5));
    }
    const pb::NodeRecord& self = nodes["17"];
    const auto peers = mixer::choose_peers(self, nodes);
    EXPECT_GE(peers.size(), 10);
    EXPECT_LE(peers.size(), 12);
    for (const pb::NodeRecord* peer : peers) {
      EXPECT_NE(peer->rack(), self.rack());
      EXPECT_LE(std::ranges::count(peers, peer->rack(), &pb::NodeRecord::rack), 2);
      EXPECT_EQ(std::ranges::count(mixer::choose_peers(*peer, nodes), &self), 1);
    }
  }
}

constexpr RoomId kLastRoom = MixerCluster::kThreadSeatLimit / 4 + 1;

/// Replaces all five mixers by one, which takes kLastRoom without its seats.
void defer_last_room(MixerCluster& cluster, bool has_singer = false) {
  const auto recover_room = [&](RoomId room_id, size_t index, bool may_defer_seats) {
    pb::RecoverRoomRequest request = cluster.make_recovery_request(room_id);
    request.set_may_defer_seats(may_defer_seats);
    return call_mixer<pb::RoomState>(cluster, index, request);
  };
  for (RoomId room_id = 1; room_id <= kLastRoom; ++room_id)
    ASSERT_TRUE(cluster.create_room(room_id, 4, room_id % 5));
  if (has_singer) cluster.add_singer(kLastRoom, "first");
  ASSERT_TRUE(cluster.apply_command(kLastRoom, make_command(pb::COMMAND_PLAY)));
  for (MixerHost& host : cluster.mixers) host.node.process.kill();
  cluster.mixers.emplace_back(cluster, "mixer-5");
  cluster.run_for(8s);
  for (RoomId room_id = 1; room_id < kLastRoom; ++room_id)
    ASSERT_TRUE(recover_room(room_id, 5, false));
  EXPECT_TRUE(recover_room(kLastRoom, 5, false).has_error(ErrorCode::kNoCapacity));
  ASSERT_TRUE(recover_room(kLastRoom, 5, true));
}

TEST(Admission, FullMixerFinishesTheTakeOfALostRoomAndAdmitsItsMembersLater) {
  MixerCluster cluster(5);
  ASSERT_NO_FATAL_FAILURE(defer_last_room(cluster));
  ASSERT_TRUE(cluster.apply_command(kLastRoom, make_command(pb::COMMAND_STOP)));
  cluster.run_for(3s);
  EXPECT_EQ(cluster.sealed_takes.size(), 1);

  pb::RoomJoinRequest join;
  join.mutable_claims()->set_room_id(kLastRoom);
  join.mutable_claims()->set_user_id("first");
  join.mutable_claims()->set_role(pb::ROLE_SINGER);
  join.mutable_join()->set_instance_id(1);
  EXPECT_TRUE(call_mixer<pb::JoinGrant>(cluster, 5, join).has_error(ErrorCode::kUnavailable));
  ASSERT_TRUE(cluster.apply_command(1, make_command(pb::COMMAND_CLOSE)));
  EXPECT_TRUE(call_mixer<pb::JoinGrant>(cluster, 5, join));
  EXPECT_EQ(get_reserved_seats(cluster, 5), MixerCluster::kThreadSeatLimit);
}

TEST(Admission, RoomReservesTheSeatsThatItsCodecProfileCanCost) {
  for (const auto& [profile, seat_price] : {std::pair(pb::CODEC_PROFILE_STANDARD, 2),
                                            {pb::CODEC_PROFILE_CELT, 3},
                                            {pb::CODEC_PROFILE_ANY, 14}}) {
    MixerCluster cluster;
    pb::CreateRoomRequest request;
    request.set_room_id(1);
    request.mutable_settings()->set_seat_count(2);
    request.mutable_settings()->set_codec_profile(profile);
    ASSERT_TRUE(call_mixer<pb::RoomState>(cluster, 0, request));
    EXPECT_EQ(get_reserved_seats(cluster, 0), seat_price);
  }
}

TEST(Admission, RoomWithoutSeatsMovesToANewMixerThatHasThem) {
  MixerCluster cluster(5);
  ASSERT_NO_FATAL_FAILURE(defer_last_room(cluster));
  cluster.run_for(3s);
  cluster.mixers.emplace_back(cluster, "mixer-6");
  cluster.run_for(5s);
  EXPECT_EQ(&cluster.get_placed_mixer(kLastRoom, 0), &cluster.mixers[6]);
  const TestSinger& singer = cluster.add_singer(kLastRoom, "first");
  cluster.run_for(2s);  // The fixture tries the dead mixers first.
  EXPECT_NE(singer.session->get_member().id(), 0);
  EXPECT_LE(get_reserved_seats(cluster, 5), MixerCluster::kThreadSeatLimit);
}

TEST(Admission, RoomWithoutSeatsKeepsTheTakeAndSeatOfAMemberWhoTriesToJoin) {
  MixerCluster cluster(5);
  ASSERT_NO_FATAL_FAILURE(defer_last_room(cluster, true));
  cluster.run_for(80s);
  const pb::RoomState state = cluster.read_record(kLastRoom).state();
  EXPECT_EQ(state.playback(), pb::PLAYBACK_PLAYING);
  EXPECT_EQ(state.members_size(), 1);
}

TEST(Admission, RoomsListASmallMixerOnlyIfItHoldsThem) {
  MixerCluster cluster(1);
  cluster.mixers.emplace_back(cluster, "mixer-1", 16);
  cluster.mixers.emplace_back(cluster, "mixer-2", 16);
  cluster.run_for(4s);
  RoomId room_count = 0;
  while (cluster.create_room(room_count + 1, 8, 1 + room_count % 2)) ++room_count;
  cluster.run_for(8s);
  uint32_t listed_count = 0;
  for (RoomId room_id = 1; room_id <= room_count; ++room_id)
    listed_count += cluster.read_record(room_id).state().placement().mixers_size() - 1;
  uint32_t held_count = 0;
  for (size_t index = 0; index < 3; ++index)
    held_count +=
        call_mixer<pb::MixerLoad>(cluster, index, pb::MixerLoadRequest())->standby_room_count();
  EXPECT_LT(held_count, 2 * room_count);
  EXPECT_EQ(listed_count, held_count);
  EXPECT_TRUE(cluster.create_room(room_count + 1, 8, 0));
}

TEST(Admission, StandbyWithoutHeartbeatsCountsAsMissing) {
  MixerCluster cluster(3);
  ASSERT_TRUE(cluster.create_room(1, 2));
  for (const double expected_count : {0, 1}) {
    cluster.run_for(4s);
    Metrics metrics;
    cluster.mixers[0].mixer->collect_metrics(metrics);
    EXPECT_EQ(
        std::ranges::find(metrics, "cuckoo_mixer_rooms_missing_standbys", &Metric::name)->value,
        expected_count);
    cluster.mixers[2].socket.set_handler(nullptr);
  }
}

TEST(Admission, ReplacementMixerKeepsItsSeatsForTheRoomsOfOverloadedPeers) {
  MixerCluster cluster(3);
  fill_mixers(cluster, 1);
  cluster.mixers[0].node.process.kill();
  cluster.run_for(7s);
  cluster.mixers.emplace_back(cluster, "mixer-3");
  for (RoomId room_id = 100; room_id < 200; ++room_id) {
    ASSERT_FALSE(cluster.create_room(room_id, 2, 3));
    cluster.run_for(200ms);
  }
}

TEST(Admission, DrainWaitsUntilAPeerIsBelowItsSeatLimit) {
  MixerCluster cluster(3);
  fill_mixers(cluster, 1);
  // These are the rooms of the draining mixers.
  for (RoomId room_id = 1; room_id <= 24; room_id += 2)
    cluster.add_singer(room_id, "singer-" + std::to_string(room_id));
  const std::array drains{cluster.mixers[0].mixer->drain(), cluster.mixers[1].mixer->drain()};
  cluster.run_for(15s);
  EXPECT_GE(get_reserved_seats(cluster, 2), MixerCluster::kThreadSeatLimit);
  EXPECT_LE(get_reserved_seats(cluster, 2), MixerCluster::kThreadSeatLimit + 2);
  for (RoomId room_id = 19; room_id <= 36; ++room_id)
    ASSERT_TRUE(cluster.apply_command(room_id, make_command(pb::COMMAND_CLOSE)));
  cluster.run_for(15s);
  for (const Future<>& drain : drains) EXPECT_TRUE(drain.is_ready());
}

TEST(Admission, LastMixerAdmitsRoomsOnlyOnceTheOthersAreRetired) {
  MixerCluster cluster(2);
  cluster.mixers[1].node.process.kill();
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.create_room(1, 2).has_error(ErrorCode::kNoCapacity));
  ASSERT_TRUE(cluster.simulation.world.wait_for(cluster.get_backend().key_value_store.commit(
      {.deletes = {cluster::kRosterPrefix + "mixer-1"}})));
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.create_room(2, 2));
}

TEST(PeerSet, EveryMixerOfALargeRackHasTwoPeersInOtherRacks) {
  std::map<std::string, pb::NodeRecord> nodes;
  for (int index = 0; index < 44; ++index) {
    pb::NodeRecord& node = nodes[std::to_string(index)];
    node.set_id(std::to_string(index));
    node.set_role(pb::NODE_ROLE_MIXER);
    node.set_rack(std::to_string(std::min(index / 2, 2)));
  }
  for (const auto& [node_id, self] : nodes) {
    const auto peers = mixer::choose_peers(self, nodes);
    EXPECT_GE(peers.size(), 2);
    for (const pb::NodeRecord* peer : peers) {
      EXPECT_NE(peer->rack(), self.rack());
      EXPECT_EQ(std::ranges::count(mixer::choose_peers(*peer, nodes), &self), 1);
    }
  }
}

TEST(Admission, LoserOfACreationRaceIsAStandbyBeforeItsWriteFails) {
  MixerCluster cluster(3);
  cluster.simulation.etcd.set_commit_delay(100ms);
  const auto winning_offer = cluster.offer_room(1, 2, 0);
  cluster.run_for(50ms);
  cluster.simulation.network.add_partition({"mixer-1"}, {"etcd-0", "etcd-1", "etcd-2"});
  cluster.offer_room(1, 2, 1);
  cluster.run_for(200ms);
  ASSERT_TRUE(winning_offer.is_ready());
  EXPECT_EQ(call_mixer<pb::MixerLoad>(cluster, 1, pb::MixerLoadRequest())->standby_room_count(), 1);
}

/// Sends a command as a coordinator does, which also waits at the standbys, and returns its
/// latency.
Duration measure_command_latency(MixerCluster& cluster, RoomId room_id) {
  const pb::Placement placement = cluster.read_record(room_id).state().placement();
  const Time start_time = cluster.get_backend().process.now();
  pb::AwaitTakeoverRequest request;
  request.set_room_id(room_id);
  request.set_timeout_ms(15'000);
  std::optional<Future<Result<pb::Empty>>> takeover;
  for (int rank = placement.mixers_size() - 1; rank > 0; --rank) {
    const MixerHost& standby = cluster.get_placed_mixer(room_id, rank);
    if (standby.node.process.is_alive()) {
      takeover = cluster.get_backend().transport.call<pb::Empty>(placement.mixers(rank).node_id(),
                                                                 request, 20s);
    }
  }
  EXPECT_TRUE(cluster.simulation.world.wait_for(takeover.value()));
  EXPECT_TRUE(cluster.apply_command(room_id, make_command(pb::COMMAND_SET_SONG)));
  return cluster.get_backend().process.now() - start_time;
}

TEST(RoomWithoutConnectedMembersTest, CommandAppliesWithinTwoSecondsOfACrash) {
  for (const bool has_offline_member : {false, true}) {
    for (const int crash_count : {1, 2}) {
      MixerCluster cluster;
      ASSERT_TRUE(cluster.create_room(1, 2));
      if (has_offline_member) cluster.add_singer(1, "first").node.process.kill();
      cluster.run_for(4s);
      for (int rank = 0; rank < crash_count; ++rank)
        cluster.get_placed_mixer(1, rank).node.process.kill();
      EXPECT_LT(measure_command_latency(cluster, 1), 2s) << has_offline_member << crash_count;
    }
  }
}

TEST(RoomWithoutConnectedMembersTest, CommandAppliesInTimeIfTheMemberVanishesWithThePrimary) {
  for (Duration member_age{}; member_age < 3s; member_age += 230ms) {
    MixerCluster cluster;
    ASSERT_TRUE(cluster.create_room(1, 2));
    TestSinger& singer = cluster.add_singer(1, "first");
    cluster.run_for(member_age);
    singer.node.process.kill();
    cluster.mixers[0].node.process.kill();
    EXPECT_LT(measure_command_latency(cluster, 1), 2s) << member_age / 1ms;
  }
}

TEST(Admission, FullStandbyTakesARoomFromAnUnregisteredPrimaryOnlyForACommand) {
  MixerCluster cluster(3);
  fill_mixers(cluster, 1);
  cluster.mixers[2].node.process.kill();
  cluster.run_for(10s);
  cluster.simulation.network.add_partition({"mixer-0"}, {"etcd-0", "etcd-1", "etcd-2"});
  cluster.run_for(10s);
  ASSERT_EQ(get_reserved_seats(cluster, 1), MixerCluster::kThreadSeatLimit);
  pb::AwaitTakeoverRequest request;
  request.set_room_id(1);
  request.set_timeout_ms(1000);
  EXPECT_TRUE(call_mixer<pb::Empty>(cluster, 1, request));
  cluster.run_for(2s);
  EXPECT_EQ(&cluster.get_placed_mixer(1, 0), &cluster.mixers[1]);
  EXPECT_EQ(get_reserved_seats(cluster, 1), MixerCluster::kThreadSeatLimit + 2);
}

TEST(Admission, FullStandbyTakesARoomForACommandJustAfterThePrimaryLosesEtcd) {
  MixerCluster cluster(3);
  fill_mixers(cluster, 1);
  cluster.mixers[2].node.process.kill();
  cluster.run_for(10s);
  cluster.simulation.network.add_partition({"mixer-0"}, {"etcd-0", "etcd-1", "etcd-2"});
  EXPECT_LT(measure_command_latency(cluster, 1), 2s);
}

/// Fills the failover reserve of `host` with rooms of a mixer that does not exist.
void fill_reserve(MixerCluster& cluster, const MixerHost& host, RoomId& next_room_id) {
  pb::Placement placement;
  placement.set_epoch(1);
  pb::MixerEndpoint& endpoint = *placement.add_mixers();
  endpoint.set_id(1);
  endpoint.set_node_id("lost-mixer");
  simulator::World& world = cluster.simulation.world;
  simulator::Node& backend = cluster.get_backend();
  pb::RecoverRoomRequest request;
  request.set_lost_epoch(placement.epoch());
  do {
    request.set_room_id(next_room_id++);
    pb::RoomRecord record =
        mixer::make_room_record(request.room_id(), {}, placement, backend.process.get_wall_time());
    record.mutable_state()->mutable_settings()->set_seat_count(2);
    ASSERT_TRUE(world.wait_for(backend.key_value_store.commit(
        {.puts = {{cluster::get_room_key(request.room_id()), record.SerializeAsString()}}})));
  } while (world.wait_for(
      backend.transport.call<pb::RoomState>(host.node.process.get_host(), request, 1s)));
}

TEST(Admission, RoomLeavesAPrimaryWithoutStoresAlthoughItsStandbysAreFull) {
  MixerCluster cluster;
  ASSERT_TRUE(cluster.create_room(1, 2));
  cluster.run_for(2s);
  RoomId room_id = 2;
  for (const int rank : {1, 2}) fill_reserve(cluster, cluster.get_placed_mixer(1, rank), room_id);
  // The standbys pass none of those rooms on for 10 s.
  cluster.mixers[0].reaches_stores = false;
  cluster.run_for(8s);
  EXPECT_NE(&cluster.get_placed_mixer(1, 0), &cluster.mixers[0]);
  for (size_t index = 0; index < cluster.mixers.size(); ++index)
    EXPECT_LE(get_reserved_seats(cluster, index), MixerCluster::kThreadSeatLimit) << index;
}

TEST(Admission, RoomLeavesAPrimaryWithoutStoresAlthoughEveryPeerIsFull) {
  MixerCluster cluster(3);
  ASSERT_TRUE(cluster.create_room(1, 2));
  cluster.run_for(2s);
  RoomId room_id = 2;
  for (const int index : {1, 2}) fill_reserve(cluster, cluster.mixers[index], room_id);
  cluster.mixers[0].reaches_stores = false;
  cluster.run_for(8s);
  EXPECT_NE(&cluster.get_placed_mixer(1, 0), &cluster.mixers[0]);
  // The full mixer does not hand the room back.
  const uint64_t epoch = cluster.read_record(1).state().placement().epoch();
  cluster.run_for(20s);
  EXPECT_EQ(cluster.read_record(1).state().placement().epoch(), epoch);
}

TEST(Admission, DrainOfTheOnlyOtherRackMovesTheStandbysToThePrimarysRack) {
  for (const int rack_size : {2, 3}) {
    MixerCluster cluster(0);
    for (int index = 0; index <= rack_size; ++index) {
      cluster.mixers.emplace_back(cluster, "mixer-" + std::to_string(index), 1,
                                  index < rack_size ? "rack-0" : "rack-1");
    }
    cluster.run_for(4s);
    ASSERT_TRUE(cluster.create_room(1, 2));
    cluster.run_for(2s);
    cluster.simulation.world.wait_for(cluster.mixers.back().mixer->drain());
    cluster.run_for(3s);
    const pb::RoomState state = cluster.read_record(1).state();
    EXPECT_EQ(state.placement().mixers_size(), rack_size);
    EXPECT_TRUE(cluster.create_room(2, 2));
    cluster.run_for(10s);
    EXPECT_EQ(cluster.read_record(1).state().sequence(), state.sequence());
  }
}

TEST(Admission, StandbysLeaveTheRackOfANewPrimary) {
  MixerCluster cluster(0);
  for (int index = 0; index < 6; ++index) {
    cluster.mixers.emplace_back(cluster, "mixer-" + std::to_string(index), 1,
                                "rack-" + std::to_string(index % 2));
  }
  cluster.run_for(4s);
  ASSERT_TRUE(cluster.create_room(1, 2));
  cluster.add_singer(1, "first");
  cluster.run_for(2s);
  cluster.mixers[0].node.process.kill();
  cluster.run_for(10s);
  const pb::RoomState state = cluster.read_record(1).state();
  ASSERT_EQ(state.placement().mixers_size(), 3);
  for (const int rank : {0, 1, 2}) {
    EXPECT_EQ(cluster.get_placed_mixer(1, rank).directory.get_self().rack(),
              rank == 0 ? "rack-1" : "rack-0");
  }
  cluster.run_for(10s);
  EXPECT_EQ(cluster.read_record(1).state().sequence(), state.sequence());
}

TEST(Admission, MixersStayWithinTheirSeatLimitsIfARackIsLostBeforeRebalancing) {
  constexpr uint32_t kSeatLimitFactor = 6;
  MixerCluster cluster(0);
  const auto start_mixer = [&] {
    const size_t index = cluster.mixers.size();
    cluster.mixers.emplace_back(cluster, "mixer-" + std::to_string(index), kSeatLimitFactor,
                                index % 6 < 3 ? "rack-0" : "rack-1");
  };
  while (cluster.mixers.size() < 6) start_mixer();
  cluster.run_for(4s);
  RoomId room_id = 1;
  for (size_t index = 0; index < 6; ++index) {
    while (cluster.create_room(room_id, 4, index)) ++room_id;
  }
  for (size_t index = 0; index < 6; ++index) {
    cluster.simulation.world.wait_for(cluster.mixers[index].mixer->drain());
    cluster.mixers[index].node.process.exit();
    start_mixer();
    cluster.run_for(2s);
  }
  for (const size_t index : {6, 7, 8}) cluster.mixers[index].node.process.kill();
  uint32_t peak_seats = 0;
  for (Duration time{}; time < 12s; time += 1s) {
    cluster.run_for(1s);
    for (const size_t index : {9, 10, 11})
      peak_seats = std::max(peak_seats, get_reserved_seats(cluster, index));
  }
  constexpr uint32_t kAllowedSeats = kSeatLimitFactor * MixerCluster::kThreadSeatLimit + 4;
  EXPECT_LE(peak_seats, kAllowedSeats);
}

/// Three racks of three mixers. Mixer N is in rack N / 3.
class ReserveTest : public testing::Test {
 protected:
  static constexpr uint32_t kSeatLimit = MixerCluster::kThreadSeatLimit;

  void start_mixers(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      cluster.mixers.emplace_back(cluster, "mixer-" + std::to_string(index), 1,
                                  "rack-" + std::to_string(index / 3));
    }
    cluster.run_for(4s);
  }

  void kill_first_rack() {
    for (const size_t index : {0, 1, 2}) cluster.mixers[index].node.process.kill();
  }

  void expect_reserve(pb::MixerLoss covered_loss, uint32_t seat_capacity) {
    const auto load = call_mixer<pb::MixerLoad>(cluster, 8, pb::MixerLoadRequest());
    EXPECT_EQ(load->covered_loss(), covered_loss);
    EXPECT_EQ(load->seat_capacity(), seat_capacity);
  }

  MixerCluster cluster{0};
};

TEST_F(ReserveTest, LossOfARackSpendsTheReserveUntilTheRackReturns) {
  start_mixers(9);
  expect_reserve(pb::MIXER_LOSS_RACK, kSeatLimit * 2 / 3);
  ASSERT_TRUE(cluster.create_room(1, 2, 8));
  ASSERT_TRUE(cluster.create_room(2, 2, 3));
  cluster.run_for(4s);
  kill_first_rack();
  cluster.run_for(5s);
  for (int round = 0; round < 30; ++round) {
    expect_reserve(pb::MIXER_LOSS_ONE_MIXER, kSeatLimit * 3 / 4);
    cluster.run_for(1s);
  }
  start_mixers(3);
  expect_reserve(pb::MIXER_LOSS_RACK, kSeatLimit * 2 / 3);
}

TEST_F(ReserveTest, NewRoomsDoNotGetTheSeatsThatTheRoomsOfALostRackNeed) {
  start_mixers(9);
  RoomId room_id = 1;
  const auto fill_mixers_from = [&](size_t first_index) {
    for (size_t index = first_index; index < 9; ++index) {
      while (cluster.create_room(room_id, 2, index)) ++room_id;
    }
  };
  fill_mixers_from(0);
  cluster.run_for(2s);
  kill_first_rack();
  for (Duration elapsed{}; elapsed < 15s; elapsed += 100ms) {
    fill_mixers_from(3);
    cluster.run_for(100ms);
  }
  uint32_t seat_count = 0;
  for (size_t index = 3; index < 9; ++index) seat_count += get_reserved_seats(cluster, index);
  EXPECT_EQ(seat_count, 2 * (room_id - 1));
  EXPECT_EQ(seat_count, 6 * kSeatLimit);
}

TEST_F(ReserveTest, RetiredRackNoLongerSpendsTheReserve) {
  start_mixers(9);
  kill_first_rack();
  cluster.run_for(10s);
  cluster::Transaction retirement;
  for (const char* node_id : {"mixer-0", "mixer-1", "mixer-2"})
    retirement.deletes.push_back(cluster::kRosterPrefix + node_id);
  ASSERT_TRUE(
      cluster.simulation.world.wait_for(cluster.get_backend().key_value_store.commit(retirement)));
  cluster.run_for(20s);
  expect_reserve(pb::MIXER_LOSS_RACK, kSeatLimit / 2);
}

TEST_F(ReserveTest, SettingForOneMixerFreesTheOtherSeats) {
  cluster.failover_reserve = pb::MIXER_LOSS_ONE_MIXER;
  start_mixers(9);
  // Six peers each grant a sixth of 31 seats, rounded.
  expect_reserve(pb::MIXER_LOSS_ONE_MIXER, 30);
}

TEST_F(ReserveTest, MixerAboveItsCapacityReportsTheSmallerLossThatItCovers) {
  start_mixers(9);
  RoomId room_id = 1;
  fill_reserve(cluster, cluster.mixers[8], room_id);
  expect_reserve(pb::MIXER_LOSS_NONE, kSeatLimit * 2 / 3);
}

/// One mixer with a seat limit of 360, whose seats are priced at 44 us.
class TunnelAdmissionTest : public testing::Test {
 protected:
  TunnelAdmissionTest() {
    cluster.mixers.emplace_back(cluster, "mixer-0", 10);
    cluster.run_for(4s);
  }

  /// Returns the number of admitted seats.
  int fill_mixer(bool uses_tunnels) {
    int seat_count = 0;
    for (RoomId room_id = 1; cluster.create_room(room_id, kMaxSeats); ++room_id) {
      seat_count += kMaxSeats;
      run_tunnels(uses_tunnels ? seat_count : 0);
    }
    return seat_count;
  }

  void run_tunnels(int member_count) {
    for (Duration time{}; time < 500ms; time += kFrameDuration) {
      cluster.mixers[0].*datagram_counter += member_count;
      cluster.run_for(kFrameDuration);
    }
  }

  pb::MixerLoad get_load() {
    return *call_mixer<pb::MixerLoad>(cluster, 0, pb::MixerLoadRequest());
  }

  MixerCluster cluster{0};
  uint64_t MixerHost::* datagram_counter = &MixerHost::tunnel_datagram_count;
};

TEST_F(TunnelAdmissionTest, BrowsersHaveTheirOwnPrice) {
  datagram_counter = &MixerHost::browser_datagram_count;
  // A seat with a browser takes 89 us of 16 ms.
  EXPECT_NEAR(fill_mixer(true), 180, kMaxSeats);
}

TEST_F(TunnelAdmissionTest, TunnelsReduceTheCapacityWhileTheyCarryMixes) {
  // A seat with a tunnel takes 84 us of 16 ms.
  EXPECT_NEAR(fill_mixer(true), 190, kMaxSeats);
  run_tunnels(0);
  EXPECT_EQ(get_load().seat_capacity(), 360);
}

TEST_F(TunnelAdmissionTest, AdmittedMembersMoveToTunnels) {
  run_tunnels(fill_mixer(false));
  const pb::MixerLoad load = get_load();
  EXPECT_KNOWN_ISSUE("MISS-6", EXPECT_LE(load.reserved_seats(), load.seat_capacity()));
}

/// Returns the share of its seats that a mixer admits while its host stalls it once in 200 ms.
double measure_admitted_share(Duration stall_time) {
  MixerCluster cluster(0);
  MixerHost& host = cluster.mixers.emplace_back(cluster, "mixer-0", 4);
  cluster.run_for(4s);
  for (RoomId room_id = 1; room_id <= 100; ++room_id) {
    host.node.process.stall_for(stall_time);
    cluster.offer_room(room_id, 2, 0);
    cluster.run_for(200ms);
  }
  return get_reserved_seats(cluster, 0) / (4.0 * MixerCluster::kThreadSeatLimit);
}

TEST(ControlLoadAdmissionTest, StallsOfTheHostCostSeatsGradually) {
  EXPECT_EQ(measure_admitted_share(10ms), 1);
  EXPECT_GE(measure_admitted_share(25ms), 0.85);
  EXPECT_NEAR(measure_admitted_share(32ms), 0.6, 0.1);
  EXPECT_EQ(measure_admitted_share(100ms), 0.25);
}

TEST(ControlLoadAdmissionTest, OverloadedControlThreadRefusesOnlyNewRooms) {
  MixerCluster cluster;
  ASSERT_TRUE(cluster.create_room(1, 2));
  for (Duration elapsed{}; elapsed < 3s; elapsed += 10ms) {
    cluster.mixers[0].control_cpu_time += 10ms;
    cluster.run_for(10ms);
  }
  const Result<pb::RoomState> refusal = cluster.create_room(2, 2);
  ASSERT_TRUE(refusal.has_error(ErrorCode::kNoCapacity));
  EXPECT_EQ(refusal.error().message, "the mixer's control thread is overloaded");
  EXPECT_TRUE(cluster.apply_command(1, make_command(pb::COMMAND_PLAY)));
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.create_room(2, 2));
}

}  // namespace
}  // namespace cuckoo::test
