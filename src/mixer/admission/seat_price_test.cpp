#include "mixer/admission/seat_price.h"

#include <gtest/gtest.h>

namespace cuckoo::mixer {
namespace {

TEST(SeatPriceTest, AThreadGetsAtMostTheSeatsOfItsShareOfACore) {
  const auto compute_limit = [](double core_share) {
    return compute_thread_seat_limit({.engine_cost_per_member = 8us, .core_share = core_share});
  };
  EXPECT_EQ(compute_limit(1), 615);
  for (const double core_share : {0.125, 0.5, 0.75}) {
    EXPECT_LT(compute_limit(core_share), 615 * core_share);
    EXPECT_GT(compute_limit(core_share), 307 * core_share);
  }
  EXPECT_EQ(compute_limit(0.01), 0);
}

TEST(SeatPriceTest, OnlyASlowerCpuChangesTheOverhead) {
  const auto compute_price_us = [](Duration engine_cost) {
    return 16000.0 / compute_thread_seat_limit({.engine_cost_per_member = engine_cost});
  };
  EXPECT_NEAR(compute_price_us(6us) - compute_price_us(4us), 1.5 * 2, 0.1);
  EXPECT_NEAR(compute_price_us(11us) / compute_price_us(8us), 11.0 / 8, 0.01);
  EXPECT_NEAR(compute_price_us(40us), 1.5 * 40 + 20, 0.1);
}

TEST(SeatPriceTest, TheControlThreadLimitsAMixerOfManyThreads) {
  EXPECT_EQ(compute_thread_seat_limit({.engine_cost_per_member = 8us, .thread_count = 40}), 250);
}

TEST(SeatPriceTest, ACpuQuotaDoesNotChangeTheSeatsThatARelayedMemberTakes) {
  for (const RelayedMembers members :
       {RelayedMembers{.tunnel_count = 100}, RelayedMembers{.browser_count = 100}}) {
    const auto count_seats = [&](double core_share) {
      const uint32_t limit =
          compute_thread_seat_limit({.engine_cost_per_member = 8us, .core_share = core_share});
      return compute_relay_seat_count(members, limit, core_share);
    };
    for (const double core_share : {0.25, 0.5, 0.75})
      EXPECT_NEAR(count_seats(core_share), count_seats(1), 2);
  }
}

}  // namespace
}  // namespace cuckoo::mixer
