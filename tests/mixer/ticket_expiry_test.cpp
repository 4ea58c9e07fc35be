// Commands under an expired ticket, while the primary's wall clock is an hour slow.
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

class TicketExpiryTest : public testing::Test {
 protected:
  static constexpr RoomId kRoomId = 1;

  int64_t read_unix_ms() { return to_unix_ms(cluster.get_backend().process.get_wall_time()); }

  void create_room() {
    pb::CreateRoomRequest request;
    request.set_room_id(kRoomId);
    request.mutable_settings()->set_seat_count(2);
    request.set_coordinator_unix_ms(read_unix_ms());
    ASSERT_TRUE(cluster.simulation.world.wait_for(
        cluster.get_backend().transport.call<pb::RoomState>("mixer-0", request, 1s)));
    instance_id = cluster.add_singer(kRoomId, "ana").session->get_member().instance_id();
  }

  bool is_ticket_accepted(Duration remaining_time) {
    pb::RoomCommandRequest request;
    request.set_room_id(kRoomId);
    request.set_instance_id(instance_id);
    request.set_coordinator_unix_ms(read_unix_ms());
    request.mutable_issuer()->set_user_id("ana");
    request.mutable_issuer()->set_expires_unix_ms(read_unix_ms() + remaining_time / 1ms);
    *request.mutable_command() = make_command(pb::COMMAND_SET_READY);
    request.mutable_command()->set_id(cluster.get_backend().random());
    return !cluster.simulation.world
                .wait_for(cluster.call_primary<pb::RoomEvent>(cluster.get_backend(), request))
                .has_error(ErrorCode::kUnauthenticated);
  }

  MixerCluster cluster;
  uint64_t instance_id = 0;
};

TEST_F(TicketExpiryTest, ClockThatFallsBehindExtendsNoTicket) {
  create_room();
  cluster.mixers[0].node.process.jump_wall_clock(-1h);
  EXPECT_TRUE(is_ticket_accepted(1s));
  EXPECT_FALSE(is_ticket_accepted(-1s));
}

TEST_F(TicketExpiryTest, ClockThatWasAlwaysFastRefusesNoTicket) {
  cluster.mixers[0].node.process.jump_wall_clock(1h);
  cluster.run_for(4s);
  create_room();
  EXPECT_TRUE(is_ticket_accepted(1s));
}

TEST_F(TicketExpiryTest, ClockThatWasAlwaysSlowExtendsNoTicket) {
  cluster.mixers[0].node.process.jump_wall_clock(-1h);
  cluster.run_for(4s);
  create_room();
  const bool is_accepted = is_ticket_accepted(-1s);
  EXPECT_KNOWN_ISSUE("SEC-278", EXPECT_FALSE(is_accepted));
}

}  // namespace
}  // namespace cuckoo::test
