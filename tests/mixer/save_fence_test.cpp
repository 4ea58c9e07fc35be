#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "protocol/capture.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

using HostSet = simulator::Network::HostSet;

/// Two singers in the middle of a song, on three mixers that always reach the stores.
class SaveFenceTest : public testing::Test {
 protected:
  static constexpr RoomId kRoom = 1;

  void SetUp() override {
    ASSERT_TRUE(cluster.create_room(kRoom, 2));
    ana = &cluster.add_singer(kRoom, "ana");
    cluster.add_singer(kRoom, "bo");
    start_tick =
        cluster.apply_command(kRoom, make_command(pb::COMMAND_PLAY))->segment().start_tick();
    cluster.run_for(2s);
  }

  std::string get_mixer_id(int rank) {
    return cluster.get_placed_mixer(kRoom, rank).node.process.get_host();
  }

  /// Mutes ana while she and `minority` are cut off. Counts her saved frames from after the mute.
  size_t count_muted_frames(HostSet minority, bool keeps_etcd = false) {
    HostSet majority = {"backend", "bo", "mixer-0", "mixer-1", "mixer-2"};
    if (!keeps_etcd) majority.insert(etcd_hosts.begin(), etcd_hosts.end());
    for (const std::string& host : minority) majority.erase(host);
    minority.insert("ana");
    const auto partition = network.add_partition(minority, majority);
    cluster.run_for(3s);
    pb::Command mute = make_command(pb::COMMAND_SET_MUTED);
    mute.set_user_id("ana");
    mute.set_flag(true);
    const Tick end_tick = cluster.apply_command(kRoom, mute)->tick() + protocol::kMuteGraceTicks;
    cluster.run_for(8s);
    network.heal_partition(partition);
    cluster.run_for(10s);
    return std::ranges::count_if(
        cluster.saved_stamps[ana->session->get_member().id()],
        [&](Stamp stamp) { return start_tick + stamp.frame_index >= end_tick; });
  }

  void expect_saving() const { EXPECT_LT(ana->session->get_unsaved_frame_count(), 25); }

  const HostSet etcd_hosts = {"etcd-0", "etcd-1", "etcd-2"};
  MixerCluster cluster{3};
  simulator::Network& network = cluster.simulation.network;
  TestSinger* ana = nullptr;
  Tick start_tick = 0;
};

TEST_F(SaveFenceTest, CutOffPrimarySavesNothingAfterItsSuccessorsMute) {
  EXPECT_EQ(count_muted_frames({get_mixer_id(0)}), 0);
}

TEST_F(SaveFenceTest, CutOffPrimaryWithEtcdSavesNothingAfterItsSuccessorsMute) {
  // The primary's last write, which records this cut, precedes the successor's claim.
  network.add_partition({"mixer-0"}, {"mixer-1", "mixer-2"});
  cluster.run_for(5s);
  EXPECT_EQ(count_muted_frames({get_mixer_id(0)}, true), 0);
}

TEST_F(SaveFenceTest, PrimaryWithEtcdThatIsCutOffAtOnceSavesNothingAfterTheMute) {
  EXPECT_EQ(count_muted_frames({get_mixer_id(0)}, true), 0);
}

TEST_F(SaveFenceTest, CutOffStandbyThatTakesOverSavesNothingAfterThePrimarysMute) {
  EXPECT_EQ(count_muted_frames({get_mixer_id(1)}), 0);
}

TEST_F(SaveFenceTest, ExpectedFailureLoss33TwoMixersAndTheStoresAreCutOff) {
  const size_t frame_count = count_muted_frames({get_mixer_id(0), get_mixer_id(2)});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(frame_count, 0) << "LOSS-33", "LOSS-33");
}

TEST_F(SaveFenceTest, RoomSavesWithoutEtcdAfterOneMixerCrashes) {
  MixerHost& primary = cluster.get_placed_mixer(kRoom, 0);
  network.add_partition({"mixer-0", "mixer-1", "mixer-2"}, etcd_hosts);
  cluster.run_for(3s);
  primary.node.process.kill();
  cluster.run_for(2s);
  expect_saving();
}

TEST_F(SaveFenceTest, ExpectedFailureLastMixerSavesWithoutEtcd) {
  const std::array standbys = {&cluster.get_placed_mixer(kRoom, 1),
                               &cluster.get_placed_mixer(kRoom, 2)};
  const auto etcd_cut = network.add_partition({"mixer-0", "mixer-1", "mixer-2"}, etcd_hosts);
  cluster.run_for(3s);
  expect_saving();
  for (MixerHost* standby : standbys) standby->node.process.kill();
  cluster.run_for(7s);
  EXPECT_NONFATAL_FAILURE(expect_saving(), "get_unsaved_frame_count");
  network.heal_partition(etcd_cut);
  cluster.run_for(8s);
  expect_saving();
}

TEST_F(SaveFenceTest, SavingResumesWhenTheStandbysOrEtcdReturn) {
  for (const bool does_etcd_return : {true, false}) {
    const auto etcd_cut = network.add_partition({"mixer-0", "mixer-1", "mixer-2"}, etcd_hosts);
    const auto standby_cut = network.add_partition({"mixer-0"}, {"mixer-1", "mixer-2"});
    cluster.run_for(3s);
    EXPECT_GT(ana->session->get_unsaved_frame_count(), 50);
    network.heal_partition(does_etcd_return ? etcd_cut : standby_cut);
    cluster.run_for(8s);
    expect_saving();
    network.heal_partition(does_etcd_return ? standby_cut : etcd_cut);
    cluster.run_for(8s);
  }
}

}  // namespace
}  // namespace cuckoo::test
