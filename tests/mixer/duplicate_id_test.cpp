#include <gtest/gtest.h>

#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

/// Registers another process as mixer-0 for `duration`, and returns the room's primary 20 s later.
std::string find_primary_after_duplicate(Duration duration) {
  MixerCluster cluster;
  EXPECT_TRUE(cluster.create_room(1, 2));
  simulator::Node node(cluster.simulation, "duplicate");
  pb::NodeRecord record = cluster.mixers[0].directory.get_self();
  record.set_rpc_address("duplicate");
  const cluster::NodeDirectory directory(node.get_environment(), record);
  cluster.run_for(duration);
  node.process.kill();
  cluster.run_for(20s - duration);
  return cluster.read_record(1).state().placement().mixers(0).node_id();
}

TEST(DuplicateIdTest, MixerHandsOverItsRoomsOnceAnotherProcessKeepsItsId) {
  EXPECT_NE(find_primary_after_duplicate(20s), "mixer-0");
}

TEST(DuplicateIdTest, RegistrationOfAProcessThatHasDiedMovesNoRoom) {
  EXPECT_EQ(find_primary_after_duplicate(100ms), "mixer-0");
}

}  // namespace
}  // namespace cuckoo::test
