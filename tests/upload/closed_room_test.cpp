#include "cluster/keys.h"
#include "tests/upload/upload_fixture.h"

namespace cuckoo::test {
namespace {

using ClosedRoomTest = UploadFixture;

TEST_F(ClosedRoomTest, RetriesGetTheFirstResultAfterTheRecordIsDeleted) {
  const std::vector events = {apply_command(pb::COMMAND_REMOVE, "removed-user"),
                              apply_command(pb::COMMAND_CLOSE)};
  world.run_for(5s);
  const simulator::KeySpace& key_space = simulation.etcd.get_key_space();
  ASSERT_EQ(key_space.get_entry(cluster::get_room_key(take_id.room_id)).revision, 0);
  for (const pb::RoomEvent& event : events) {
    const auto retry = world.wait_for(backend.send_command(take_id.room_id, event.command()));
    ASSERT_TRUE(retry) << retry.error().message;
    EXPECT_EQ(retry->SerializeAsString(), event.SerializeAsString());
  }
  pb::Command new_command = events.back().command();
  new_command.clear_id();
  EXPECT_TRUE(world.wait_for(backend.send_command(take_id.room_id, new_command))
                  .has_error(ErrorCode::kNotFound));
  EXPECT_THAT(key_space.get_entry(cluster::get_closed_room_key(take_id.room_id)).value,
              testing::Not(testing::HasSubstr("removed-user")));
}

TEST_F(ClosedRoomTest, IdOfACommandForAnotherUserIsAConflict) {
  pb::Command command = apply_command(pb::COMMAND_REMOVE, "ana").command();
  apply_command(pb::COMMAND_CLOSE);
  world.run_for(5s);
  command.set_user_id("bob");
  EXPECT_TRUE(world.wait_for(backend.send_command(take_id.room_id, command))
                  .has_error(ErrorCode::kConflict));
}

TEST_F(ClosedRoomTest, RetryOfARejectedCommandIsRejectedAgain) {
  pb::Command command;
  command.set_id(7);
  command.set_kind(pb::COMMAND_SET_MUTED);
  command.set_user_id("absent-user");
  ASSERT_TRUE(world.wait_for(backend.send_command(take_id.room_id, command))
                  .has_error(ErrorCode::kConflict));
  apply_command(pb::COMMAND_CLOSE);
  world.run_for(5s);
  EXPECT_TRUE(world.wait_for(backend.send_command(take_id.room_id, command))
                  .has_error(ErrorCode::kConflict));
}

}  // namespace
}  // namespace cuckoo::test
