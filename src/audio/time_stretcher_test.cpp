#include "audio/time_stretcher.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "audio/analysis.h"

namespace cuckoo::audio {
namespace {

TEST(TimeStretcherChannelTest, ASecondChannelGetsTheSameSplices) {
  const std::vector<float> tone = synthesize_tone(220, size_t{4} * kFrameSamples, 0.5F);
  std::span<const float> remaining = tone;
  TimeStretcher first;
  TimeStretcher second;
  for (const int requested_change : {0, 300, -600, 600}) {
    const auto frame = remaining.first<kFrameSamples>();
    remaining = remaining.subspan(kFrameSamples);
    const auto stretched = first.stretch_frame(frame, requested_change);
    const int change = static_cast<int>(stretched.size()) - kFrameSamples;
    EXPECT_EQ(change == 0, requested_change == 0);
    EXPECT_TRUE(std::ranges::equal(second.splice_frame(frame, change), stretched));
    const auto repeated = first.repeat_period();
    EXPECT_TRUE(
        std::ranges::equal(second.repeat_samples(static_cast<int>(repeated.size())), repeated));
  }
}

}  // namespace
}  // namespace cuckoo::audio
