#include "client/backing_position.h"

#include <gtest/gtest.h>

namespace cuckoo::client {
namespace {

TEST(BackingPositionTest, ASilentBlockHoldsThePositionOnlyDuringTheSong) {
  Timing timing;
  timing.timeline.append_segment({0, {1, 0, 0}});
  timing.timeline.append_segment({100, {2, 0, 2}});
  timing.timeline.append_segment({200, {3, 0, 0}});
  const auto choose_samples = [&](Tick tick, SongPosition played = {}) {
    const Time now(get_tick_start(tick).time_since_epoch());
    return choose_backing_position({2, 2, 480}, played, timing, now).samples;
  };
  EXPECT_EQ(choose_samples(95), 480);
  EXPECT_EQ(choose_samples(199), 480);
  EXPECT_EQ(choose_samples(150, {2, 2, 960}), 960);
  EXPECT_EQ(choose_samples(200), -1);
  timing.has_ended = true;
  EXPECT_EQ(choose_samples(150), -1);
}

}  // namespace
}  // namespace cuckoo::client
