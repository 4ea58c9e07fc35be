#include <gtest/gtest.h>

#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

TEST(InvitedRoomTest, StaysOpenThroughAFailoverUntilItsInvitationExpires) {
  constexpr RoomId kRoom = 1;
  MixerCluster cluster;
  ASSERT_TRUE(cluster.create_room(kRoom, 3));
  pb::Command command = make_command(pb::COMMAND_INVITE);
  command.mutable_new_invitation()->set_expires_in_s(300);
  ASSERT_TRUE(cluster.apply_command(kRoom, command));
  cluster.run_for(10s);
  cluster.get_placed_mixer(kRoom, 0).node.process.kill();
  cluster.run_for(285s);
  const pb::RoomRecord record = cluster.read_record(kRoom);
  EXPECT_FALSE(record.state().is_closed());
  EXPECT_EQ(record.invitations_size(), 1);
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.read_record(kRoom).has_state());
}

}  // namespace
}  // namespace cuckoo::test
