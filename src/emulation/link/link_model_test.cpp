#include "emulation/link/link_model.h"

#include <gmock/gmock.h>

#include <cmath>

#include "base/frame.h"

namespace cuckoo::emulation {
namespace {

struct LinkStatistics {
  double mean_ms = 0;
  double deviation_ms = 0;
  double lost_percent = 0;
  double held_percent = 0;
  double duplicated_percent = 0;
  double mean_burst_frames = 0;
};

LinkStatistics measure_link(const LinkProfile& profile, Direction direction = Direction::kUplink) {
  constexpr int kPacketCount = 600'000;
  constexpr double kPacketPercent = 100.0 / kPacketCount;
  LinkModel model(direction, 1);
  LinkStatistics statistics;
  double mean_square = 0;
  double burst_percent = 0;
  bool was_lost = false;
  for (int index = 0; index < kPacketCount; ++index) {
    const PacketOutcome outcome = model.draw_outcome(profile, Time(kFrameDuration * index));
    statistics.mean_ms += to_milliseconds(outcome.delay) / kPacketCount;
    mean_square += std::pow(to_milliseconds(outcome.delay), 2) / kPacketCount;
    if (outcome.is_lost) statistics.lost_percent += kPacketPercent;
    if (outcome.is_held) statistics.held_percent += kPacketPercent;
    if (outcome.is_duplicated) statistics.duplicated_percent += kPacketPercent;
    if (outcome.is_lost && !was_lost) burst_percent += kPacketPercent;
    was_lost = outcome.is_lost;
  }
  statistics.deviation_ms = std::sqrt(mean_square - std::pow(statistics.mean_ms, 2));
  statistics.mean_burst_frames = statistics.lost_percent / burst_percent;
  return statistics;
}

TEST(LinkModelTest, MatchesTheProfile) {
  const LinkProfile profile{.delay_ms = 30,
                            .uplink_extra_delay_ms = 8,
                            .jitter_ms = 5,
                            .loss_percent = 2,
                            .loss_burst_frames = 3,
                            .duplicate_percent = 1};
  const LinkStatistics statistics = measure_link(profile);
  EXPECT_NEAR(statistics.mean_ms, 38, 0.1);
  EXPECT_NEAR(statistics.deviation_ms, 5, 0.1);
  EXPECT_NEAR(statistics.lost_percent, 2, 0.15);
  EXPECT_NEAR(statistics.mean_burst_frames, 3, 0.15);
  EXPECT_NEAR(statistics.duplicated_percent, 1, 0.1);
  EXPECT_NEAR(measure_link(profile, Direction::kDownlink).mean_ms, 30, 0.1);
}

TEST(LinkModelTest, AnAdditionalPacketDoesNotChangeLaterPeriods) {
  const LinkProfile profile{.delay_ms = 30, .jitter_ms = 5};
  LinkModel model(Direction::kUplink, 1);
  const Duration first_delay = model.draw_outcome(profile, Time()).delay;
  LinkModel busier_model = model;
  EXPECT_NE(busier_model.draw_outcome(profile, Time()).delay, first_delay);
  EXPECT_EQ(busier_model.draw_outcome(profile, Time(kFrameDuration)).delay,
            model.draw_outcome(profile, Time(kFrameDuration)).delay);
}

TEST(LinkModelTest, ParetoJitterStartsAtZero) {
  const LinkStatistics statistics =
      measure_link({.jitter_ms = 4, .jitter_distribution = JitterDistribution::kPareto});
  EXPECT_NEAR(statistics.mean_ms, 4 / std::sqrt(3), 0.05);
  EXPECT_NEAR(statistics.deviation_ms, 4, 0.3);
}

TEST(LinkModelTest, HoldsReorderedAndStalledPackets) {
  EXPECT_NEAR(measure_link({.reorder_percent = 10}).mean_ms, 2, 0.05);
  const LinkStatistics statistics = measure_link({.stall_every_s = 2, .stall_ms = 200});
  EXPECT_NEAR(statistics.held_percent, 10, 0.1);
  EXPECT_NEAR(statistics.mean_ms, 10, 1);
}

TEST(LinkModelTest, LoopsATraceWithByteOrderMarkAndCrlf) {
  const auto trace = parse_delay_trace(
      "\xEF\xBB\xBF"
      "10\r\n20.5\r\n-1\r\n9.5\r\n");
  const LinkStatistics statistics = measure_link({.trace = std::make_shared<DelayTrace>(*trace)});
  EXPECT_NEAR(statistics.lost_percent, 25, 0.01);
  EXPECT_NEAR(statistics.mean_ms, 10, 0.01);
}

TEST(LinkModelTest, RejectsMalformedTraces) {
  for (const char* text : {"", "1\n2x\n", "nan", "1e30"}) EXPECT_FALSE(parse_delay_trace(text));
}

}  // namespace
}  // namespace cuckoo::emulation
