#include "client/session/repeat_policy.h"

#include <gtest/gtest.h>

namespace cuckoo::session {
namespace {

TEST(RepeatPolicyTest, RepeatsAtFirstAndWhileLossesRecur) {
  RepeatPolicy policy(LossRepair::kAdaptive);
  EXPECT_TRUE(policy.is_repeating(Time(0s)));
  EXPECT_FALSE(policy.is_repeating(Time(11s)));
  policy.record_loss(Time(100s));
  EXPECT_FALSE(policy.is_repeating(Time(101s)));
  policy.record_loss(Time(105s));
  EXPECT_TRUE(policy.is_repeating(Time(134s)));
  EXPECT_FALSE(policy.is_repeating(Time(136s)));
}

}  // namespace
}  // namespace cuckoo::session
