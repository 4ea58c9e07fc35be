#include <gtest/gtest.h>

#include "mixer/failover/quiet_rooms.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

constexpr RoomId kSilentRoom = 1;

/// A room on mixer 0, whose three mixers are cut off from the other three, but not from etcd.
class SilentPrimaryScenario {
 public:
  SilentPrimaryScenario() {
    EXPECT_TRUE(cluster.create_room(kSilentRoom, 2));
    cluster.add_singer(kSilentRoom, "first");
    cluster.run_for(2s);
    const pb::Placement placement = cluster.read_record(kSilentRoom).state().placement();
    for (const pb::MixerEndpoint& endpoint : placement.mixers())
      former_hosts_.insert(endpoint.node_id());
    for (const MixerHost& mixer : cluster.mixers) {
      if (!former_hosts_.contains(mixer.node.process.get_host()))
        other_hosts_.insert(mixer.node.process.get_host());
    }
    cluster.simulation.network.add_partition(former_hosts_, other_hosts_);
  }

  Result<pb::RoomState> recover_room() {
    pb::RecoverRoomRequest request = cluster.make_recovery_request(kSilentRoom);
    request.mutable_silent_node_ids()->Assign(former_hosts_.begin(), former_hosts_.end());
    return call_mixer<pb::RoomState>(*other_hosts_.rbegin(), request);
  }

  uint32_t get_former_primary_seat_count() {
    return call_mixer<pb::MixerLoad>("mixer-0", pb::MixerLoadRequest())->reserved_seats();
  }

  MixerCluster cluster{6};

 private:
  template <typename Response>
  Result<Response> call_mixer(const std::string& host, const auto& request) {
    return cluster.simulation.world.wait_for(
        cluster.get_backend().transport.call<Response>(host, request, 1s));
  }

  simulator::Network::HostSet former_hosts_;
  simulator::Network::HostSet other_hosts_;
};

TEST(SilentPrimary, GivesUpARoomThatWasPlacedAgain) {
  SilentPrimaryScenario scenario;
  ASSERT_TRUE(scenario.recover_room());
  scenario.cluster.run_for(1s);
  EXPECT_EQ(scenario.get_former_primary_seat_count(), 0);
  EXPECT_TRUE(scenario.cluster.mixers[0].directory.find_registration_revision("mixer-0"));
}

// A former standby has neither the new placement's clock nor its wait for the members.
TEST(SilentPrimary, FormerStandbysDoNotTakeTheRoomBack) {
  SilentPrimaryScenario scenario;
  const Result<pb::RoomState> state = scenario.recover_room();
  ASSERT_TRUE(state);
  EXPECT_EQ(state->placement().mixers_size(), 1);
  scenario.cluster.run_for(5s);
  const pb::Placement placement = scenario.cluster.read_record(kSilentRoom).state().placement();
  EXPECT_EQ(placement.epoch(), state->placement().epoch());
  EXPECT_EQ(placement.mixers_size(), 3);
}

TEST(SilentPrimary, GivesUpARoomThatWasPlacedAgainBetweenACommitAndItsAnnouncement) {
  for (Duration offset{}; offset < mixer::kMaintenanceInterval; offset += 50ms) {
    SilentPrimaryScenario scenario;
    MixerCluster& cluster = scenario.cluster;
    // Moves its lease renewals, so that it can register again before it sees the deletion.
    cluster.mixers[0].node.process.jump_wall_clock(mixer::kMaintenanceInterval / 2);
    // After a slow commit, a quick one has a position that is too far ahead to be announced yet.
    cluster.simulation.etcd.set_commit_delay(350ms);
    ASSERT_TRUE(cluster.apply_command(kSilentRoom, make_command(pb::COMMAND_PLAY)));
    cluster.run_for(offset);
    cluster.simulation.etcd.set_commit_delay({});
    cluster.send_command(kSilentRoom, make_command(pb::COMMAND_SEEK, 100));
    cluster.run_for(20ms);
    ASSERT_TRUE(scenario.recover_room());
    cluster.run_for(2s);
    EXPECT_EQ(scenario.get_former_primary_seat_count(), 0) << "offset " << offset / 1ms << " ms";
  }
}

}  // namespace
}  // namespace cuckoo::test
