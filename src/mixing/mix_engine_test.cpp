#include "mixing/mix_engine.h"

#include <gtest/gtest.h>

namespace cuckoo::mixing {
namespace {

TEST(MixEngine, CalibrationUsesTheGivenClock) {
  Duration now{};
  EXPECT_GT(measure_member_cost(kDefaultEngineKind, [&] { return now += 1ms; }), 0ns);
}

}  // namespace
}  // namespace cuckoo::mixing
