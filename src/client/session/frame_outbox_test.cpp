#include "client/session/frame_outbox.h"

#include <gtest/gtest.h>

namespace cuckoo::session {
namespace {

TEST(FrameOutboxTest, ReportsARefusedFrameOnlyWhileItHoldsIt) {
  FrameOutbox outbox;
  outbox.set_save_handler([](Stamp) {});
  const std::array<uint8_t, 1> payload{};
  for (const Tick tick : {0, 1, 2}) outbox.add_frame(Time(), {tick, {5, tick, 5}, payload});
  outbox.confirm_saved({.saved_end = 1, .refused_serial = 0});
  EXPECT_FALSE(outbox.has_refused_frame());
  outbox.confirm_saved({.saved_end = 1, .refused_serial = 2});
  EXPECT_TRUE(outbox.has_refused_frame());
  outbox.drop_take(5);
  outbox.add_frame(Time(), {3, {5, 3, 5}, payload});
  EXPECT_FALSE(outbox.has_refused_frame());
}

}  // namespace
}  // namespace cuckoo::session
