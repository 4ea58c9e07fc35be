#include "mixer/admission/seat_price.h"

#include <gtest/gtest.h>

namespace cuckoo::mixer {
namespace {

TEST(SeatPriceTest, AThreadGetsAtMostTheSeatsOfItsShareOfACore) {
  const auto compute_limit = [](double core_share) {
    return compute_thread_seat_limit({.engine_cost_per_member = 8us, .core_share = core_share});
  };
  EXPECT_EQ(compute_limit(1), 500);
  for (const double core_share : {0.125, 0.5, 0.75}) {
    EXPECT_LT(compute_limit(core_share), 500 * core_share);
    EXPECT_GT(compute_limit(core_share), 250 * core_share);
  }
  EXPECT_EQ(compute_limit(0.01), 0);
}

}  // namespace
}  // namespace cuckoo::mixer
