#include "mixer/realtime/position_hold.h"

#include <gtest/gtest.h>

namespace cuckoo::mixer {
namespace {

class PositionHoldTest : public testing::Test {
 protected:
  static constexpr PendingPosition kPosition{.sequence = 7, .tick = 500};

  PositionHoldTest() { hold_.set_own_position(kPosition); }

  void advance_to_lead(Duration lead) {
    hold_.update_positions(get_tick_start(kPosition.tick) - lead, kPosition.sequence);
  }

  PositionHold hold_;
};

TEST_F(PositionHoldTest, AnExpiredPositionCannotBeAnnouncedButALaterOneCan) {
  advance_to_lead(300ms);
  EXPECT_FALSE(hold_.get_expired_position().is_set());
  advance_to_lead(PositionHold::kOverdueLead);
  EXPECT_EQ(hold_.get_expired_position(), kPosition);
  EXPECT_FALSE(hold_.get_gate().try_announce(8, kPosition.tick));
  EXPECT_TRUE(hold_.get_gate().try_announce(8, kPosition.tick + 1));
}

TEST_F(PositionHoldTest, APositionWhoseAnnouncementHasBegunIsHeldButNeverExpires) {
  ASSERT_TRUE(hold_.get_gate().try_announce(8, kPosition.tick));
  advance_to_lead(-1s);
  EXPECT_EQ(hold_.get_held_position(), kPosition);
  EXPECT_FALSE(hold_.get_expired_position().is_set());
}

}  // namespace
}  // namespace cuckoo::mixer
